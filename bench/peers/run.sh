#!/usr/bin/env bash
# Builds Driftproof, its peers and the driver, and compares them. It needs Linux and Go.
#
#   run.sh [FLAGS]        every system with each of its connection counts (--help lists the flags)
#   run.sh quick [FLAGS]  every system with one connection count, in shorter runs
#   run.sh fleet [FLAGS]  a connection for each worker, at 12.5 events a second
#   run.sh build          only install and build
#   run.sh chart FILE     draw results.json or a printed table again, as SVG on standard output
set -euo pipefail

nats_version=v2.15.3
etcd_version=v3.7.4

here=$(cd "$(dirname "$0")" && pwd)
cache=${PEERS_CACHE:-${XDG_CACHE_HOME:-$HOME/.cache}/driftproof-peers}
peers=$cache/nats-$nats_version-etcd-$etcd_version
export PEERS_BIN=$here/bin
export PEERS_DATA=${PEERS_DATA:-$cache/data}
export PEERS_OUT=${PEERS_OUT:-$here/results}

install_peers() {
  mkdir -p "$peers"
  [ -x "$peers/nats-server" ] || GOBIN=$peers go install "github.com/nats-io/nats-server/v2@$nats_version"
  # `go install` refuses etcd's module, which has replace directives.
  [ -x "$peers/etcd" ] || (
    cd "$peers"
    [ -f go.mod ] || go mod init etcd
    go get "go.etcd.io/etcd/server/v3@$etcd_version"
    go build -mod=mod -o etcd go.etcd.io/etcd/server/v3
  )
  ln -sf "$peers/nats-server" "$peers/etcd" "$PEERS_BIN"
}

mkdir -p "$PEERS_BIN" "$PEERS_DATA"
go build -C "$here" -o "$PEERS_BIN/peers" .
if [ "${1:-}" != chart ]; then
  install_peers
  go build -C "$here/../.." -o "$PEERS_BIN/driftproof" ./cmd/driftproof
fi

case ${1:-} in
build) ;;
quick) exec "$PEERS_BIN/peers" --quick --seconds "${PEERS_SECONDS:-2}" "${@:2}" ;;
fleet)
  export PEERS_RATES=${PEERS_RATES:-1250,2500,5000,7500,10000,25000,50000,75000}
  exec "$PEERS_BIN/peers" --per-worker 12.5 "${@:2}"
  ;;
*) exec "$PEERS_BIN/peers" "$@" ;;
esac
