#!/usr/bin/env bash
# Times the rebuild of a wiped node of three, with Larkfeed. Needs Linux, curl, jq and taskset.
#   go build -o bin/ ./cmd/atsim ./cmd/larkfeed && scenarios/rebuild.sh bin/atsim bin/larkfeed DIR
# The first run loads the mirror into DIR, and later ones use it again. Each node gets CORES cores of its
# own, and the simulator the next as many. CORES=0 pins nothing. COLD=1 drops the sources' files from the page cache.
# RATE plays so many commits a second meanwhile. One run then both loads and rebuilds, and needs a new DIR.
set -euo pipefail
atsim=$1 larkfeed=$2 dir=$3
: "${CORES:=8}" "${REPOS:=24000}" "${SEED:=1}" "${PORT:=23000}" "${COLD:=0}" "${SHARDS:=64}" "${RATE:=0}"
pids=()
trap 'kill "${pids[@]}" 2>/dev/null; wait 2>/dev/null' EXIT
mkdir -p "$dir"

start() { # place, command...
	local pin=()
	((CORES == 0)) || pin=(taskset -c "$(($1 * CORES))-$(($1 * CORES + CORES - 1))")
	"${pin[@]}" "${@:2}" >"$dir/log$1" 2>&1 &
	pids[$1]=$!
}
node() {
	ATMIRROR_SECRET=only-for-this-one-run start "$1" "$larkfeed" run --data "$dir/node$1" --listen "127.0.0.1:$((PORT + 500 + $1))" \
		--peer-listen "127.0.0.1:$((PORT + 600 + $1))" --join "$(seq -s, -f '127.0.0.1:%.0f' $((PORT + 600)) $((PORT + 602)))" \
		--shards "$SHARDS" --allow-net 127.0.0.0/8 --relay "http://127.0.0.1:$PORT" --plc "http://127.0.0.1:$((PORT + 2))"
}
ask() { curl -sf "http://127.0.0.1:$((PORT + 500))/v1/$1" | jq -e "$2"; }
await() {
	until ask "$@" >/dev/null; do
		kill -0 "${pids[@]}" || { tail "$dir"/log*; exit 1; }
		sleep 0.1
	done
}
cpu() { for i; do cat "/proc/${pids[i]}/stat"; done | awk '{ n += $14 + $15 } END { print n / 100 }'; }

traffic=(--delay 24h)
((RATE == 0)) || traffic=(--rate "$RATE" --await-file "$dir/records")
start 3 "$atsim" serve --seed "$SEED" --repos "$REPOS" --max-records 60000 --hosts 90 "${traffic[@]}" --base-port "$PORT"
until curl -s -o /dev/null "http://127.0.0.1:$PORT/"; do sleep 0.1; done
for i in 0 1 2; do node $i; done
if [[ ! -e $dir/records ]]; then
	await status "[.nodes[].loads] | add >= $REPOS"
	ask status '[.nodes[].records] | add' >"$dir/records"
	((RATE > 0)) || exit 0
	sleep 10
fi
await cluster .balanced
kill "${pids[2]}" && wait "${pids[2]}"
rm -r "$dir/node2"
sync
((COLD == 0)) || find "$dir"/node[01]/data -type f -exec dd if={} iflag=nocache count=0 status=none \;

before=$(cpu 0 1) began=$(date +%s.%N)
node 2
await cluster ".nodes | any(.health.snapshots >= $SHARDS)"
await cluster '.shards | all(.voters | length == 3) and all(.behind == null)'
awk -v seconds="$(date +%s.%N | awk "{ print \$1 - $began }")" -v records="$(cat "$dir/records")" \
	-v bytes="$(ask cluster '[.nodes[].health.snapshotBytesIn] | max')" -v sent="$(cpu 0 1)" -v before="$before" -v received="$(cpu 2)" \
	-v written="$(awk '/^write_bytes/ { print $2 }' "/proc/${pids[2]}/io")" -v peak="$(awk '/^VmHWM/ { print $2 }' "/proc/${pids[2]}/status")" 'BEGIN {
	printf "%.1f s, %.0f MB at %.0f MB/s, %.0f MB written, CPU %.1f s on the sources and %.1f s on the node, peak %.0f MB, %.0f records/s\n", seconds,
		bytes / 1e6, bytes / 1e6 / seconds, written / 1e6, sent - before, received, peak / 1024, records / seconds }'
