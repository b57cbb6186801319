#!/usr/bin/env bash
# Builds static archives for Linux, and their checksums, in dist/.
# Usage: scripts/release.sh [VERSION]
set -euo pipefail
cd "$(dirname "$0")/.."

version=${1:-$(sed -n 's/^const number = "\(.*\)"$/\1/p' internal/version/version.go)}
if [[ ! $version =~ ^[A-Za-z0-9][A-Za-z0-9.+_-]*$ ]]; then
	echo "release.sh: a version looks like 1.2.0, not '$version'" >&2
	exit 2
fi
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
mkdir -p dist

for arch in amd64 arm64; do
	name=driftproof-$version-linux-$arch
	mkdir "$stage/$name"
	flags=(-trimpath -o "$stage/$name/" -ldflags "-s -w -X github.com/driftproof/driftproof/internal/version.release=$version")
	CGO_ENABLED=0 GOOS=linux GOARCH=$arch go build "${flags[@]}" -pgo cmd/driftproof/release.pgo ./cmd/driftproof
	CGO_ENABLED=0 GOOS=linux GOARCH=$arch go build "${flags[@]}" ./cmd/driftproof-export
	cp -R LICENSE README.md CHANGELOG.md docs deploy examples proto "$stage/$name/"
	# Keys may lie among those files, as prometheus.key does, and so may what a build has left.
	tar -C "$stage" --exclude={'*.key',target,__pycache__} --owner=0 --group=0 -czf "dist/$name.tar.gz" "$name"
done
cd dist
sha256sum "driftproof-$version"-linux-*.tar.gz | tee "driftproof-$version.sha256"
