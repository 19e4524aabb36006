#!/usr/bin/env bash
# Gives the CPU time of all nodes for one live commit, or for loading one small repo, with no consumer. Needs Linux, curl, jq and taskset.
#   go build -o bin/ ./cmd/atsim ./cmd/larkfeed && scenarios/cost.sh commit bin/atsim bin/larkfeed   # or: repo
# Each node gets CORES cores of its own, from FIRST on, and the simulator the next as many. CORES=0 pins nothing.
# DEPTH multiplies the sizes of the repos that commit. The bytes are all that the disk gets, so it must be quiet.
# On a small machine, lower RATE and SHARDS together. DURING is a command, such as a profiler, to run meanwhile with the nodes in $PIDS.
set -euo pipefail
kind=$1 atsim=$2 larkfeed=$3
: "${NODES:=3}" "${CORES:=8}" "${FIRST:=0}" "${SHARDS:=64}" "${REPOS:=100000}" "${RATE:=15000}" "${DEPTH:=1}"
: "${WARM:=10}" "${FOR:=30}" "${SEED:=$RANDOM}" "${PORT:=23000}" "${DURING:=}"
dir=$(mktemp -d) pids=()
trap 'kill -9 "${pids[@]}" 2>/dev/null; wait 2>/dev/null; rm -rf "$dir"' EXIT

case $kind in
# A host that lists no inactive account is doubted, and asked about each repo.
commit) repos="count = $((REPOS + 1500)), median_records = 2, max_records = 20, inactive = 0.6, active = $REPOS, active_records = 20000, active_large = $((DEPTH * (1 + (REPOS - 1) / 2500)))" ;;
repo) repos="count = $REPOS, median_records = 2, max_records = 20, active = 100, active_records = 10" ;;
*) echo "usage: $0 commit|repo ATSIM PROGRAM" >&2 && exit 2 ;;
esac
cat >"$dir/network.toml" <<END
[network]
repos = { $repos }
hosts = [{ count = 90, limit = 1000000, window = "10s" }]
directory = { limit = 1000000, window = "10s" }
traffic = [{ rate = $RATE, for = "1h" }]
END

start() { # place, command...
	local pin=()
	((CORES == 0)) || pin=(taskset -c "$((FIRST + $1 * CORES))-$((FIRST + $1 * CORES + CORES - 1))")
	"${pin[@]}" "${@:2}" >"$dir/log$1" 2>&1 &
	pids+=($!)
}
status() { curl -sf "http://127.0.0.1:$((PORT + 500))/v1/status" | jq -er "$1"; }
await() { # command...
	until "$@" >/dev/null; do
		for pid in "${pids[@]}"; do kill -0 "$pid" || { tail "$dir"/log*; exit 1; }; done
		sleep 0.25
	done
}
sum() { # awk program, file under /proc/PID
	for pid in "${pids[@]:1}"; do cat "/proc/$pid/$2"; done | awk "$1"' END { printf "%.0f", n }'
}
written() { # A process is charged a whole folio of the page cache, up to megabytes, for each synced append.
	local counts
	counts=/sys/dev/block/$(stat -c %Hd:%Ld "$dir")/stat
	if [[ -r $counts ]]; then awk '{ printf "%.0f", $7 * 512 }' "$counts"; else sum '/^write_bytes/ { n += $2 }' io; fi
}
sample() { # counter
	echo "$(status "[([.nodes[].$1] | add), ([.nodes[].lag_sum_s] | add)] | @tsv")" "$(date +%s.%N)" \
		"$(sum '{ n += $14 + $15 }' stat)" "$(sum '{ n += $15 }' stat)" "$(written)"
}
during() { PIDS=$(IFS=, && echo "${pids[*]:1}") bash -c "$DURING" & }

start "$NODES" "$atsim" serve "$dir/network.toml" --seed "$SEED" --await-file "$dir/loaded" --base-port "$PORT"
await curl -s "http://127.0.0.1:$PORT/"
peers=$(seq -s, -f '127.0.0.1:%.0f' $((PORT + 600)) $((PORT + 599 + NODES)))
before="0 0 $(date +%s.%N) 0 0 $(written)"
for ((i = 0; i < NODES; i++)); do
	ATMIRROR_SECRET=only-for-this-one-run start $i "$larkfeed" run --data "$dir/node$i" --listen "127.0.0.1:$((PORT + 500 + i))" \
		--peer-listen "127.0.0.1:$((PORT + 600 + i))" --join "$peers" --shards "$SHARDS" --allow-net 127.0.0.0/8 \
		--relay "http://127.0.0.1:$PORT" --plc "http://127.0.0.1:$((PORT + 2))"
done
[[ $kind == commit ]] || during
await status "[.nodes[].loads] | add >= $REPOS"
if [[ $kind == commit ]]; then
	touch "$dir/loaded"
	sleep "$WARM"
	before=$(sample commits)
	during
	sleep "$FOR"
	after=$(sample commits)
else
	after=$(sample loads)
fi
wait $!
echo "$before $after" | awk -v seed="$SEED" -v kind="$kind" '{ n = $7 - $1
	printf "seed %d: %.0f %ss/s, %.0f µs of CPU, %.0f in the kernel, %.0f B written", seed, n / ($9 - $3), kind, ($10 - $4) * 1e4 / n, ($11 - $5) * 1e4 / n, ($12 - $6) / n
	print kind == "commit" ? sprintf(", %.0f ms from reading to applying", ($8 - $2) * 1e3 / n) : "" }'
