#!/usr/bin/env bash
# Times a whole backup of six nodes with Larkfeed, and its restore on six. Needs Linux, curl, jq, taskset and SeaweedFS's weed.
#   go build -o bin/ ./cmd/atsim ./cmd/larkfeed && scenarios/backup.sh bin/atsim bin/larkfeed DIR
# The first run loads the mirror into DIR, and later ones use it again. Each node gets CORES cores of its own, and the
# store and the simulator the rest. CORES=0 pins nothing. TO=file uses a file, and no bucket. LAG=1 runs backup.toml instead.
set -euo pipefail
atsim=$1 larkfeed=$2 dir=$(realpath -m "$3")
: "${CORES:=4}" "${REPOS:=24000}" "${SEED:=1}" "${PORT:=23000}" "${TO:=s3://backups/mirror}" "${LAG:=0}"
export AWS_ENDPOINT_URL=http://127.0.0.1:$((PORT + 700)) AWS_EC2_METADATA_DISABLED=true AWS_ACCESS_KEY_ID=tester AWS_SECRET_ACCESS_KEY=only-for-this-one-run
export ATMIRROR_SECRET=only-for-this-one-run ATMIRROR_NODE=127.0.0.1:$((PORT + 500))
pids=()
trap 'kill -9 "${pids[@]}" 2>/dev/null || :; wait 2>/dev/null; rm -rf "$dir/run"; for i in 1 3 5 7; do rm -f /tmp/seaweedfs-*-grpc-$((PORT + 700 + i)).sock; done' EXIT
mkdir -p "$dir/run/store"

start() { # place, command...
	local pin=()
	((CORES == 0)) || pin=(taskset -c "$((($1 < 6 ? $1 : 6) * CORES))-$((($1 < 6 ? $1 * CORES + CORES : $(nproc)) - 1))")
	"${pin[@]}" "${@:2}" >"$dir/log$1" 2>&1 &
	pids[$1]=$!
}
node() { # place, parent directory, command...
	start "$1" "$larkfeed" "${@:3}" --data "$2/node$1" --listen "127.0.0.1:$((PORT + 500 + $1))" \
		--peer-listen "127.0.0.1:$((PORT + 600 + $1))" --join "$(seq -s, -f '127.0.0.1:%.0f' $((PORT + 600)) $((PORT + 605)))" \
		--allow-net 127.0.0.0/8 --relay "http://127.0.0.1:$PORT" --plc "http://127.0.0.1:$((PORT + 2))"
}
holds() { curl -sf "http://$ATMIRROR_NODE/v1/$1" | jq -e "$2"; }
put() { curl -sf -X PUT --aws-sigv4 aws:amz:us-east-1:s3 -u "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -H x-amz-content-sha256:UNSIGNED-PAYLOAD "$AWS_ENDPOINT_URL/$1" "${@:2}"; }
await() {
	until "$@" >/dev/null; do
		for pid in "${pids[@]}"; do kill -0 "$pid" || { tail "$dir"/log*; exit 1; }; done
		sleep 0.1
	done
}
cpu() { for i; do cat "/proc/${pids[i]:-self}/stat"; done | awk '{ n += $14 + $15 } END { print n }'; }
millis() { date +%s%3N; }

if [[ $TO == file ]]; then
	TO=$dir/run/store/backup
else
	ports=() port=$((PORT + 700))
	for server in s3 master volume filer; do ports+=("-$server.port=$((port++))" "-$server.port.grpc=$((port++))"); done
	start 7 env -C "$dir/run/store" weed -logtostderr server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none "${ports[@]}" \
		-volume.max=100 -volume.minFreeSpace=0 -filer.localSocket=filer.sock -s3 -s3.localSocket=s3.sock -s3.port.iceberg=0
	await put backups
	for i in 1 2 3; do await put backups/ready$i -T "$0" && sleep 1; done # A new store holds its second write for about 15 s.
fi
if ((LAG)); then
	"$atsim" run "$(dirname "$0")/backup.toml" --bin "$larkfeed" --seed "$SEED" --cores "$((2 * CORES))" --dir "$dir/run/nodes" \
		--env "ATMIRROR_BACKUP_TO=$TO" --env ATMIRROR_BACKUP_EVERY=1s --env ATMIRROR_BACKUP_KEEP=1s || failed=1
	cat "$dir"/run/nodes/node*.log | grep 'backed up' | sort | tail -3 || :
	exit "${failed:-0}"
fi

start 6 "$atsim" serve --seed "$SEED" --repos "$REPOS" --max-records 60000 --hosts 90 --delay 24h --base-port "$PORT"
await curl -s "http://127.0.0.1:$PORT/"
for i in {0..5}; do node "$i" "$dir" run; done
[[ -e $dir/loaded ]] || await holds status ".repos.synchronized >= $REPOS"
await holds cluster .balanced
if [[ -e $dir/loaded ]]; then
	sync
	nodes=$(cpu {0..5}) store=$(cpu 7) began=$(millis)
	"$larkfeed" backup "$TO"
	took=$(($(millis) - began)) bytes=$(du -sb "$dir/run/store" | cut -f1)
	echo "backup: $took ms, $((bytes / 1000000)) MB at $((bytes / 1000 / took)) MB/s, CPU $((($(cpu {0..5}) - nodes) / 100)) s on the nodes and $((($(cpu 7) - store) / 100)) s on the store"
fi
kill "${pids[@]:0:6}" && wait "${pids[@]:0:6}"
sync
[[ -e $dir/loaded ]] || { touch "$dir/loaded"; exit; }

began=$(millis)
for i in {0..4}; do node "$i" "$dir/run" run; done
ATMIRROR_NO_EXCLUSIONS=1 node 5 "$dir/run" restore "$TO"
wait "${pids[5]}" || { tail "$dir/log5"; exit 1; }
took=$(($(millis) - began))
unset 'pids[5]'
echo "restore: $took ms, at $((bytes / 1000 / took)) MB/s, CPU $(($(cpu {0..4}) / 500)) s and $(awk '/^write_bytes/ { print int($2 / 1e6) }' "/proc/${pids[0]}/io") MB written on a node"
