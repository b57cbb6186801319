#!/usr/bin/env bash
# Made the clusters of v3 to v7, with the unchanged programs of those releases. See README.md.
# Usage: make.sh OUT_DIR
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd) out=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
for commit in b4c77bc 038032ff 7cd8212f daddc1d4 93bd355b; do
  mkdir "$work/$commit"
  git -C "$(git -C "$here" rev-parse --show-toplevel)" archive "$commit" | tar -x -C "$work/$commit"
  cp "$here/make.go" "$work/$commit/make.go"
  go build -C "$work/$commit" -o make make.go
  go build -C "$work/$commit" -o driftproof -ldflags "-X github.com/driftproof/driftproof/internal/version.release=$commit" ./cmd/driftproof
done
mkdir -p "$out/v3" "$out/v4" "$out/v5" "$out/v6" "$out/v7"
v3=$work/b4c77bc v4=$work/038032ff v5=$work/7cd8212f v6=$work/daddc1d4 v7=$work/93bd355b
"$v3/make" cluster "$out/v3/cluster.zip" "$v3/driftproof"
"$v3/make" unstarted "$out/v3/unstarted.zip" "$v3/driftproof"
"$v3/make" away "$out/v3/away.zip" "$v3/driftproof"
"$v3/make" raised "$out/v4/raised.zip" "$v3/driftproof" "$v4/driftproof"
"$v4/make" raised "$out/v5/raised.zip" "$v4/driftproof" "$v5/driftproof"
"$v5/make" raised "$out/v6/raised.zip" "$v5/driftproof" "$v6/driftproof"
"$v6/make" raised "$out/v7/raised.zip" "$v6/driftproof" "$v7/driftproof"
for kind in cluster founded unstarted; do
  "$v4/make" $kind "$out/v4/$kind.zip" "$v4/driftproof"
  "$v5/make" $kind "$out/v5/$kind.zip" "$v5/driftproof"
  "$v6/make" $kind "$out/v6/$kind.zip" "$v6/driftproof"
  "$v7/make" $kind "$out/v7/$kind.zip" "$v7/driftproof"
done
