#!/usr/bin/env bash
# Until version 4 is released its encodings may change, and any such change outdates the base of run.sh.
# This makes a new base in two commits: one takes version 5 out of the program, and the next puts it back and names the first.
# Delete this script and base.patch after the release, which is the base from then on.
set -euo pipefail
cd "$(dirname "$0")/../.."

git diff --quiet HEAD || { echo "Commit your changes first." >&2; exit 1; }
git apply scenarios/upgrade/base.patch
git rm -q internal/store/internal/pack/columns*.go
internal/version/renew.sh
git add internal/version/pins
git commit -qam "store: take version 5 out, to make a base for the upgrade's test"

base=$(git rev-parse --short=12 HEAD)
git revert --no-commit HEAD
sed -i "s/^Base: .*/Base: $base/" journal/cluster-version.md
git commit -qam "store: put version 5 back, and name the new base"
echo "The base is $base. Push both commits as they are: a rebase would change that hash."
