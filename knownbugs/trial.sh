#!/usr/bin/env bash
# Runs one trial, such as all-disks-and-records-go-back, in namespaces of its own.
# It exits 1 if the bug shows, 0 if it does not, and 2 if the set-up failed. With --vet it only checks the trial's Go code.
set -u
cd "$(dirname "$0")/.." || exit 2
verb=build
[ "${1:-}" != --vet ] || { verb=vet && shift; }
trial=$PWD/knownbugs/testdata/${1:?name a trial}
lib=$PWD/knownbugs/testdata/harness
work=$(mktemp -d) && witness=$(mktemp -d -p /dev/shm) || exit 2
trap 'rm -rf "$work" "$witness"' EXIT

unready() {
  echo "set-up failed: $*"
  exit 2
}

# A Go trial's files and those of the harness make one program.
compile() {
  local file files=("$trial"/*.go) pairs='' output=(-o "$work/program")
  [ -f "${files[0]}" ] || return 0
  for file in "$lib"/*.go; do
    files+=("$trial/${file##*/}")
    pairs+="${pairs:+,}\"$trial/${file##*/}\":\"$file\""
  done
  echo "{\"Replace\":{$pairs}}" >"$work/overlay.json"
  [ $verb = build ] || output=()
  go $verb -overlay "$work/overlay.json" "${output[@]}" "${files[@]}"
}

# release builds an earlier release from the repository's history. Trials that run together share it.
release() {
  local source=$RELEASES/$1.source
  (
    flock 9
    [ ! -f "$RELEASES/$1" ] || exit 0
    mkdir -p "$source" && git archive "$1" | tar -x -C "$source" &&
      go build -C "$source" -trimpath -buildvcs=false -o "$RELEASES/$1" ./cmd/driftproof
  ) 9>"$RELEASES/$1.lock"
}

compile || unready "the trial does not build"
[ $verb = build ] || exit 0
if [ -n "${DP:-}" ]; then cp "$DP" "$work/driftproof"; else go build -o "$work/driftproof" ./cmd/driftproof; fi || unready "the program does not build"
export RELEASES=${RELEASES:-$work}
while read -r commit; do
  release "$commit" || unready "the release $commit does not build"
done < <(grep -soP 'release\("\K[0-9a-f]+' "$trial/trial.py")

command=("$work/program")
[ ! -f "$trial/trial.py" ] || command=(python3 -u "$trial/trial.py")
user=(--user --map-root-user)
((EUID)) || user=()
for name in "${!DRIFTPROOF_@}"; do unset "$name"; done
DP=$work/driftproof WORK=$work WITNESS=$witness TMPDIR=$work PYTHONPATH=$lib PYTHONDONTWRITEBYTECODE=1 \
  PATH=$PATH:/usr/sbin:/sbin timeout -s KILL 200 \
  unshare "${user[@]}" --net --mount --pid --fork --kill-child --mount-proc \
  sh -c 'ip link set lo up && mount -t tmpfs none /run || exit 2; "$@"' sh "${command[@]}" </dev/null
case $? in
0) exit 0 ;;
1 | 10) exit 1 ;;
*) exit 2 ;;
esac
