#!/usr/bin/env bash
# Shows that the checks can fail. Each patch in scripts/bugs plants one bug, and names the checks that
# must catch it. A bug is built in through an overlay, so the working tree is never changed.
#
#   scripts/plant-bugs.sh [NAME...]   runs the checks of these bugs, or of all
#   scripts/plant-bugs.sh --apply     only sees that every patch still applies
#   scripts/plant-bugs.sh --build     only sees that every patch still applies and compiles
#   scripts/plant-bugs.sh --binaries DIR [NAME...]
#                                     builds DIR/NAME.test for each bug that the simulation's search must find, and prints
#                                     the command that searches with it, for use on other machines
#
# A check is `unit PACKAGE`, `lab SCENARIO`, the simulation's `stories`, or `nodes [REGEXP]`: its seeds whose setup matches.
# A check that fails without any bug would pass for a catch, so run `go test ./...` first.
set -euo pipefail
cd "$(dirname "$0")/.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

# plant patches copies of the files, and points Go at them.
plant() {
  local file pairs=
  rm -rf "$work/tree"
  while read -r file; do
    mkdir -p "$work/tree/$(dirname "$file")"
    cp "$file" "$work/tree/$file"
    pairs+="${pairs:+,}\"$PWD/$file\":\"$work/tree/$file\""
  done < <(sed -n 's|^+++ b/||p' "$1")
  if ! patch --silent --force -p1 -d "$work/tree" <"$1"; then
    echo "$1 no longer applies: make it again" >&2
    exit 2
  fi
  echo "{\"Replace\":{$pairs}}" >"$work/overlay.json"
}

# catches prints what a check found. A build that fails, or a bound on speed, finds nothing.
catches() {
  if [ "$1" = lab ]; then
    go build -overlay "$work/overlay.json" -o "$work/driftlab" ./cmd/driftlab >"$work/log" 2>&1 || return
    "$work/driftlab" run "scenarios/ci/$2.toml" --quiet --dir "$work" --report "$work/report.json" >"$work/log" 2>&1 || true
    jq -er '[.violations[]? | select(startswith("and ") | not) | split(":")[0]] + [select(.healthy_leases_lost > 0) | "healthy leases lost"]
      | unique | select(length > 0) | .[:4] | join(", ")' "$work/report.json"
  elif [ "$1" = nodes ]; then
    go test -overlay "$work/overlay.json" -count 1 -timeout 0 -run TestSeeds ./internal/testing/nodesim -seeds 2000 -with "$2" -failures 1 -stories "$work" >"$work/log" 2>&1 || true
    grep -o 'seed [0-9]*: .*' "$work/log" | sort -k 2n | head -n 1 | cut -c 1-160 | grep .
  else
    [ "$1" = unit ] || set -- "$1" ./internal/testing/nodesim -skip TestSeeds
    go test -overlay "$work/overlay.json" -count 1 "${@:2}" >"$work/log" 2>&1 || true
    sed -n 's/^--- FAIL: \([^ ]*\).*/\1/p' "$work/log" | sort -r | head -n 3 | paste -sd ' ' | grep .
  fi
}

only=
if [ "${1:-}" = --apply ] || [ "${1:-}" = --build ]; then
  only=$1
  shift
elif [ "${1:-}" = --binaries ]; then
  only=$1 binaries=$2
  shift 2
fi
names=("$@")
((${#names[@]})) || mapfile -t names < <(basename -s .patch scripts/bugs/*.patch)
if [ "$only" = --build ] && ((${#names[@]} > 1)); then
  printf '%s\n' "${names[@]}" | xargs -P 8 -n 1 scripts/plant-bugs.sh --build
  exit
fi
missed=0
for name in "${names[@]}"; do
  plant "scripts/bugs/$name.patch"
  if [ "$only" = --build ]; then
    sed -n 's|^+++ b/|./|p' "scripts/bugs/$name.patch" | xargs dirname | xargs go build -overlay "$work/overlay.json" ||
      { echo "scripts/bugs/$name.patch no longer compiles: make it again" >&2; exit 2; }
  elif [ "$only" = --binaries ] && with=$(grep '^Caught-by: nodes' "scripts/bugs/$name.patch"); then
    go test -overlay "$work/overlay.json" -c -o "$binaries/$name.test" ./internal/testing/nodesim
    echo "$binaries/$name.test -test.run TestSeeds -test.timeout 0 -seeds 2000 -failures 1 -with '$(cut -d ' ' -f 3- <<<"$with")'"
  fi
  [ -z "$only" ] || continue
  while read -r kind target; do
    rm -f "$work/report.json"
    if ! found=$(catches "$kind" "$target" </dev/null); then
      found="NOT CAUGHT" missed=1
      tail -n 5 "$work/log" >&2
    fi
    printf '%-22s %-26s %s\n' "$name" "$kind $target" "$found"
  done < <(sed -n 's/^Caught-by: //p' "scripts/bugs/$name.patch")
done
exit $missed
