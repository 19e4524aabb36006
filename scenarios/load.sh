#!/usr/bin/env bash
# Times a first load with Larkfeed and no consumer, from hosts with no limits. Needs Linux, curl, jq and taskset.
#   go build -o bin/ ./cmd/atsim ./cmd/larkfeed && scenarios/load.sh bin/atsim bin/larkfeed
# Each node gets CORES cores of its own, and the simulator the next as many. CORES=0 pins nothing.
# Rows are merged more often as a shard grows, so it also prints what each doubling of the records cost alone, and how many
# records 64 shards would hold at that depth. SHARDS=3 reaches a billion. The node's index is only as deep as the load itself.
set -euo pipefail
shopt -s extglob
atsim=$1 larkfeed=$2
: "${NODES:=3}" "${CORES:=8}" "${REPOS:=24000}" "${SEED:=$RANDOM}" "${PORT:=23000}" "${REST:=0}" "${SHARDS:=64}"
dir=$(mktemp -d) pids=()
trap 'kill -9 "${pids[@]}" 2>/dev/null; wait 2>/dev/null; rm -rf "$dir"' EXIT

start() { # place, command...
	local pin=()
	((CORES == 0)) || pin=(taskset -c "$(($1 * CORES))-$(($1 * CORES + CORES - 1))")
	"${pin[@]}" "${@:2}" >"$dir/log$1" 2>&1 &
	pids+=($!)
}
check_running() { # Given several processes, kill succeeds if any is left.
	for pid in "${pids[@]}"; do kill -0 "$pid" || { tail "$dir"/log*; exit 1; }; done
}
status() { curl -sf "http://127.0.0.1:$((PORT + 500))/v1/status" | jq -e "$1"; }
sum() { # awk program, file under /proc/PID
	for pid in "${pids[@]:1}"; do cat "/proc/$pid/$2"; done | awk "$1"' END { printf "%.0f", n }'
}
ticks() { sum '{ n += $14 + $15 }' stat; }
written() { sum '/^write_bytes/ { n += $2 }' io; }
lap=(0 0 0) # records, ticks and bytes written
report_doubling() {
	local now=("$records" "$(ticks)" "$(written)")
	awk -v records="$records" -v shards="$SHARDS" -v nodes="$NODES" -v added=$((now[0] - lap[0])) -v ticks=$((now[1] - lap[1])) -v written=$((now[2] - lap[2])) 'BEGIN {
		printf "to %.1fM records, as deep as %.0fM: %.1f µs of CPU, %.0f B written\n", records / 1e6, records / 1e6 * 64 / shards, ticks * 1e4 / added, written / nodes / added }'
	lap=("${now[@]}")
}
report() {
	awk -v what="$1" -v records="$records" -v nodes="$NODES" -v seconds="$seconds" -v ticks="$(ticks)" \
		-v written="$(written)" -v kept="$(du -scb "$dir"/node*/@(data|index) | tail -1 | cut -f1)" \
		-v peak="$(sum '/^VmHWM/ { n += $2 }' status)" 'BEGIN {
		printf "%s: %d records, %.0f records/s, %.1f µs of CPU, %.0f B written, %.0f B kept, peak %.0f MB\n", what, records,
			records / seconds, ticks * 1e4 / records, written / nodes / records, kept / nodes / records, peak / nodes / 1024 }'
}

start "$NODES" "$atsim" serve --seed "$SEED" --repos "$REPOS" --max-records 60000 --hosts 90 --delay 24h --base-port "$PORT"
until curl -s -o /dev/null "http://127.0.0.1:$PORT/"; do check_running; sleep 0.1; done
peers=$(seq -s, -f '127.0.0.1:%.0f' $((PORT + 600)) $((PORT + 599 + NODES)))
began=$(date +%s.%N)
for ((i = 0; i < NODES; i++)); do
	ATMIRROR_SECRET=only-for-this-one-run start $i "$larkfeed" run --data "$dir/node$i" --listen "127.0.0.1:$((PORT + 500 + i))" \
		--peer-listen "127.0.0.1:$((PORT + 600 + i))" --join "$peers" --shards "$SHARDS" --allow-net 127.0.0.0/8 \
		--relay "http://127.0.0.1:$PORT" --plc "http://127.0.0.1:$((PORT + 2))"
done
while sleep 0.25; do
	check_running
	progress=$(status '[.nodes[]] | "\(map(.loads) | add // 0) \(map(.records) | add // 0)"') || continue
	read -r loads records <<<"${progress//\"/}"
	((loads >= REPOS)) && break
	((records < 2 * lap[0] || records < 1000000)) || report_doubling
done
seconds=$(date +%s.%N | awk "{ print \$1 - $began }")
((records < lap[0] * 5 / 4)) || report_doubling
report "seed $SEED"
if ((REST > 0)); then
	sleep "$REST"
	report "after $REST s more"
fi
