#!/usr/bin/env bash
# Runs one driftlab, with this checkout's clients, against the nodes of another commit and against its own, in turn.
#
#   bench/compare.sh COMMIT run scenarios/harborline.toml --tls
#   TURNS=1 bench/compare.sh COMMIT search scenarios/harborline.toml --tls --set gateway_cores=4
#
# TURNS is 3 by default. A missed bound does not stop it, and a broken promise does.
set -euo pipefail

[ $# -ge 3 ] || { sed -n '2,7s/^# \{0,1\}//p' "$0" >&2; exit 2; }
root=$(cd "$(dirname "$0")/.." && pwd)
commit=$(git -C "$root" rev-parse --short --verify "$1^{commit}")
shift
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

mkdir "$work/source"
git -C "$root" archive "$commit" | tar -x -C "$work/source"
go build -C "$work/source" -o "$work/$commit" ./cmd/driftproof
go build -C "$root" -o "$work/checkout" ./cmd/driftproof
go build -C "$root" -o "$work/driftlab" ./cmd/driftlab

for turn in $(seq "${TURNS:-3}"); do
  for nodes in "$commit" checkout; do
    echo "== turn $turn, nodes of $nodes"
    "$work/driftlab" "$@" --quiet --program "$work/$nodes" || [ $? = 3 ]
  done
done
