#!/usr/bin/env bash
# Runs Tap, given as the arguments, on a PostgreSQL server of its own. `atsim channel`
# then pins and counts both. The server does not sync each commit, which favours Tap.
set -euo pipefail
PATH=$PATH:$(printf '%s:' /usr/lib/postgresql/*/bin)
dir=$BENCH_DIR/postgres
mkdir "$dir"
as=()
if ((EUID == 0)); then # PostgreSQL refuses to run as root.
  chmod a+x "$BENCH_DIR"
  chown nobody "$dir"
  as=(setpriv --reuid nobody --regid nogroup --clear-groups)
fi
"${as[@]}" initdb -D "$dir" --auth=trust --username=tap --encoding=UTF8 --no-locale --no-sync
trap 'kill -QUIT "$server"; kill -KILL "${tap:-}"; wait' EXIT
"${as[@]}" postgres -D "$dir" -h '' -k "$dir" -c max_connections=200 -c shared_buffers=2GB -c max_wal_size=8GB -c synchronous_commit=off &
server=$!
until pg_isready -q -h "$dir"; do
  kill -0 "$server"
  sleep 0.1
done
TAP_DATABASE_URL="postgres://tap@/postgres?host=$dir" "$@" &
tap=$!
wait "$tap"
