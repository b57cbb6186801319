#!/usr/bin/env bash
# Runs the expected failures of expected.tsv, or those whose names match a pattern, or with --steady those that CI runs. See README.md.
set -u
cd "$(dirname "$0")" || exit 2
logs=$(mktemp -d)
trap 'rm -rf "$logs"' EXIT
export DP=$logs/driftproof RELEASES=$logs logs
go build -o "$DP" ../cmd/driftproof || exit 2

# judge prints one line for a row of the table, and fails unless the bug showed for its stated reason.
# shellcheck disable=SC2317 # xargs calls it
judge() {
  local name reason code last
  IFS=$'\t' read -r name _ reason <<<"$1"
  ./trial.sh "$name" >"$logs/$name" 2>&1
  code=$? last=$(tail -n 1 "$logs/$name" | cut -c 1-400)
  if ((code == 1)) && [[ $last == *"$reason"* ]]; then
    echo "known bug $name: fails as expected"
    return 0
  elif ((code == 0)); then
    echo "known bug $name: PASSES. If it is fixed, take it off the lists: $last"
  else
    echo "known bug $name: FAILS FOR ANOTHER REASON than \"$reason\": $last"
  fi
  return 1
}
export -f judge

# rows runs the trials of one kind, so many at once.
rows() {
  awk -F '\t' -v kind="$1" -v pattern="$pattern" '$2 == kind && $1 ~ pattern' expected.tsv |
    timeout "$3" xargs -r -d '\n' -n 1 -P "$2" bash -c "judge \"\$0\""
}

pattern=${1:-} cores=$(nproc)
[ "$pattern" != --steady ] || pattern=''
rows steady $((cores / 4 + 1)) 300
verdict=$?
[ "${1:-}" != --steady ] || exit $((verdict != 0))
# A slow trial or a race only reports, and so does one that runs out of time.
rows loose $((cores / 2)) 480 || (($? != 124)) || echo "known bugs: time ran out before all the slow trials had run"
rows heavy 1 480 || (($? != 124)) || echo "known bugs: time ran out before all the heavy trials had run"
exit $((verdict != 0))
