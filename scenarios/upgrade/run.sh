#!/usr/bin/env bash
# Builds the base that journal/cluster-version.md names, and plays an upgrade from it to this checkout.
#
#   scenarios/upgrade/run.sh [SCENARIO [FLAGS OF atsim run]]
#
# The default is scenarios/upgrade.toml, at full load. BASE names another commit, or a directory that holds one.
set -euo pipefail
cd "$(dirname "$0")/../.."

base=${BASE:-$(sed -n 's/^Base: //p' journal/cluster-version.md)}
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
if [[ ! -d $base ]]; then
  git archive --prefix base/ "$base" | tar -x -C "$work"
  base=$work/base
fi
go build -C "$base" -o "$work/older" ./cmd/larkfeed
go build -o "$work" ./cmd/larkfeed ./cmd/atsim
"$work/atsim" run "${1:-scenarios/upgrade.toml}" --base-bin "$work/older" --bin "$work/larkfeed" "${@:2}"
