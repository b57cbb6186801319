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
DRIFTPROOF_ARCHIVE=$dir/archive DRIFTPROOF_ARCHIVE_AFTER=1s "$driftproof" dev --dir "$dir/cluster" --port "$port" --storage-sets 1 >"$dir/log" 2>&1 &
dev=$!
trap 'kill $dev; wait $dev; rm -rf "$dir"' EXIT
export DRIFTPROOF_ADDR=127.0.0.1:$port DRIFTPROOF_TIMEOUT=2m
until grep -q "is ready" "$dir/log"; do
  kill -0 $dev
  sleep 0.2
done

append() {
  local stream writers=()
  for ((stream = 0; stream < streams; stream++)); do
    head -c $(($1 * 150 / streams)) /dev/urandom | base64 -w 200 | "$driftproof" append "s/$stream" >/dev/null 2>&1 &
    writers+=($!)
  done
  wait "${writers[@]}"
}

# measure prints a command's time, and the first count of bytes that it names.
measure() {
  local what=$1 began=$EPOCHREALTIME out
  out=$("$driftproof" "${@:2}")
  awk -v what="$what" -v began="$began" -v ended="$EPOCHREALTIME" -v bytes="$(grep -oE '[0-9]+ bytes|freed: [0-9]+' <<<"$out" | tr -dc 0-9)" \
    -v archived="$(find "$dir/archive" -name '*.run' | wc -l)" \
    'BEGIN { printf "%-28s %7.2f s %9.1f MB   %d runs in the archive\n", what, ended - began, bytes / 1e6, archived }'
}

append $((millions * 1000000))
measure "first backup" backup --to "$dir/backups"
for ((round = 1; round <= rounds; round++)); do
  append 64000
  if ((round == rounds - 1)); then
    "$driftproof" trim s/0 --all >/dev/null
    "$driftproof" erase >/dev/null
  else
    "$driftproof" erase --no-wait >/dev/null
  fi
  sleep 4
  measure "backup $round" backup --to "$dir/backups"
done
measure "prune, with the erasure" backups prune "$dir/backups" --keep 1
measure "check" restore --check "$dir/backups"
