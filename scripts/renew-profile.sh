#!/usr/bin/env bash
# Makes cmd/driftproof/release.pgo anew, by which the archives and the image are optimized. Run it before a release.
# Under the name default.pgo, every vet and test of the program would compile all of its packages a second time.
# It profiles the nodes in a harborline that fits four cores. Any arguments go to driftlab, as in --set traffic.rate=200000.
set -euo pipefail
cd "$(dirname "$0")/.."

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
go build -o "$work/driftlab" ./cmd/driftlab
sed '/^\[expect\]/,$d' scenarios/harborline.toml >"$work/scenario.toml" # a profile needs no short waits
"$work/driftlab" run "$work/scenario.toml" --tls --quiet --profiles "$work/profiles" \
	--set warmup=2s --set duration=25s --set cluster.gateways=1 --set history.window_bytes=33000000 \
	--set fleet.machines=1 --set fleet.workers=1500 --set fleet.shards=100000 --set traffic.rate=80000 --set 'traffic.hot=[8000]' \
	--set reader.0.count=30 --set reader.1.count=4 --set reader.1.rate=160 "$@"
go tool pprof -proto -output "$work/release.pgo" "$work"/profiles/{server,gateway}-*.cpu.pprof
mv "$work/release.pgo" cmd/driftproof/release.pgo
