#!/usr/bin/env bash
# Renews the pins of the encodings, which is refused if the newest version is released.
#
#   --same-bytes   also in a released version, accept code that was rearranged and writes what it wrote
#   --release      mark the newest version as released
set -euo pipefail
cd "$(dirname "$0")/.."

run_pins() { find . -name pins_test.go -exec dirname {} + | RENEW_PINS=$1 xargs go test -count=1 -vet=off -run '^TestPins$'; }

case ${1:-} in
  "") run_pins all ;;
  --same-bytes) run_pins same-bytes ;;
  --release)
    run_pins ""
    cd version/pins
    rm -rf released
    cp -r current released
    ;;
  *) sed -n '2,5s/^# \?//p' version/renew.sh >&2; exit 2 ;;
esac
