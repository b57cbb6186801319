#!/usr/bin/env bash
# Runs three servers, the gateways and a fleet on this machine, with TLS, and prints the report.
# Usage: run.sh BIN driftproof|relay|none [flags of `fleet work`]. BIN holds the programs driftproof and fleet.
set -euo pipefail
bin=$1 system=$2
shift 2
: "${WORKERS:=2000}" "${SHARDS:=100000}" "${GATEWAYS:=2}" "${THREADS:=2}" "${SETTLE:=12}" "${PORT:=7400}"
dir=$(mktemp -d -p "${DATA:-/var/tmp}") witnesses=$(mktemp -d -p /dev/shm) pids=() watch=
trap 'kill "${pids[@]}" 2>/dev/null || true; wait; rm -rf "$dir" "$witnesses"' EXIT

addrs() { seq -s, -f '127.0.0.1:%.0f' $((PORT + $1)) $((PORT + $2)); }
start() {
	"${@:2}" >>"$dir/log" 2>&1 &
	pids+=($!) watch+="$1=$!,"
}

"$bin/driftproof" init "$dir/c" --server "$(addrs 0 2)" --gateway "$(addrs 3 $((2 + GATEWAYS)))" --data-dir "$dir" >/dev/null
# shellcheck disable=SC1091
. "$dir/c/admin.env"
case $system in
driftproof)
	for i in 1 2 3; do
		export DRIFTPROOF_WITNESS_DIR=$witnesses/$i
		"$bin/driftproof" found --config "$dir/c/server-$i/driftproof.toml" >/dev/null
		start servers "$bin/driftproof" server --config "$dir/c/server-$i/driftproof.toml"
	done
	for i in $(seq "$GATEWAYS"); do start gateways "$bin/driftproof" gateway --config "$dir/c/gateway-$i/driftproof.toml"; done
	"$bin/driftproof" status --wait >/dev/null
	"$bin/driftproof" pool create scans --shards "$SHARDS" >/dev/null
	;;
relay)
	for i in 1 2; do start servers "$bin/fleet" relay-store -listen "$(addrs $i $i)" -tls "$dir/c/server-1" -log "$dir/$i.log"; done
	start servers "$bin/fleet" relay-store -listen "$(addrs 0 0)" -tls "$dir/c/server-1" -log "$dir/0.log" -followers "$(addrs 1 2)"
	for i in $(seq 3 $((2 + GATEWAYS))); do
		start gateways env GOMAXPROCS=6 "$bin/fleet" relay-gateway -listen "$(addrs "$i" "$i")" -tls "$dir/c/gateway-1" -leader "$(addrs 0 0)"
	done
	DRIFTPROOF_ADDR=$(addrs 3 $((2 + GATEWAYS)))
	export DRIFTPROOF_ADDR
	;;
esac
DRIFTPROOF_KEY=$(<"$dir/c/admin.key") GOMAXPROCS=$THREADS "$bin/fleet" work -system "$system" -workers "$WORKERS" -shards "$SHARDS" -watch "$watch" \
	-rate 25000 -hot 2500 -start $(($(date +%s) + SETTLE)) -for 20s "$@" >"$dir/tally.json"
"$bin/fleet" report "$dir/tally.json"
