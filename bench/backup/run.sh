#!/usr/bin/env bash
# Measures incremental backups after a history of a given size. Compare two sizes.
#
#   bench/backup/run.sh DRIFTPROOF MILLIONS_OF_EVENTS [PORT]
#
# The cluster has three servers and one storage set, and archives its runs at once. Each round appends the same
# 64,000 events of 200 bytes, and has an erasure, which cuts more windows. So runs are merged across the backups' ends.
# The last round but one trims and erases a whole stream, which rewrites every run.
set -euo pipefail

driftproof=$1 millions=$2 port=${3:-7600} streams=16 rounds=12
dir=$(mktemp -d)
mkdir "$dir/archive"
nodes=()
trap 'kill "${nodes[@]}"; wait; rm -rf "$dir"' EXIT
hosts() { seq -s , -f 127.0.0.1:%g "$1" $(($1 + 2)); }
steps=$("$driftproof" init "$dir/setup" --server "$(hosts "$port")" --storage-set "$(hosts $((port + 3)))" --data-dir "$dir/data")
for folder in "$dir"/setup/{server,storage}-*; do
  name=${folder##*/} flags=(--config "$folder/driftproof.toml")
  if [[ $name == server-* ]]; then
    "$driftproof" found "${flags[@]}" >/dev/null
    flags+=(--witness-dir "$dir/witness-$name")
  fi
  "$driftproof" "${name%-*}" "${flags[@]}" --archive "$dir/archive" --archive-after 1s >"$dir/$name.log" 2>&1 &
  nodes+=($!)
done
# shellcheck source=/dev/null
. "$dir/setup/admin.env"
export DRIFTPROOF_TIMEOUT=2m
"$driftproof" status --wait >/dev/null
read -ra set < <(sed -n 's/.*set add \(.*\) #.*/\1/p' <<<"$steps")
"$driftproof" set add "${set[@]}" >/dev/null

append() {
  local stream writers=()
  for ((stream = 0; stream < streams; stream++)); do
    head -c $(($1 * 150 / streams)) /dev/urandom | base64 -w 200 | "$driftproof" append "s/$stream" >/dev/null 2>&1 &
    writers+=($!)
  done
  wait "${writers[@]}"
}

# measure prints a command's time, and the bytes that it copied or freed.
measure() {
  local began=$EPOCHREALTIME
  out=$("$driftproof" "${@:2}")
  awk -v what="$1" -v began="$began" -v ended="$EPOCHREALTIME" -v bytes="$(grep -oE '[0-9]+ bytes|freed: [0-9]+' <<<"$out" | tr -dc 0-9)" \
    'BEGIN { printf "%-50s %7.2f s %9.1f MB\n", what, ended - began, bytes / 1e6 }'
}

# across counts the runs that have been merged across the end of the last backup.
across() {
  find "$dir"/data/{server-1,storage-4} -path '*/runs/*-L*' -printf '%f\n' |
    awk -F - -v end="$(sed -E 's/Added backup 1-([0-9]+).*/\1/' <<<"$out")" '$1 + 0 < end + 0 && end + 0 < $2 + 0 { n++ } END { print n + 0 }'
}

append $((millions * 1000000))
measure "first backup" backup --to "$dir/backups" --new-folder
for ((round = 1; round <= rounds; round++)); do
  append 64000
  if ((round == rounds - 1)); then
    "$driftproof" trim s/0 --all >/dev/null
    "$driftproof" erase >/dev/null
  else
    "$driftproof" erase --no-wait >/dev/null
  fi
  sleep 4
  measure "backup $round; runs merged across the last: $(across)" backup --to "$dir/backups"
done
measure "prune, with the erasure" backups prune "$dir/backups" --keep 1
measure "check" restore --check "$dir/backups"
