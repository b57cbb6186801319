#!/usr/bin/env bash
# Builds Driftproof, its peers and the driver, and compares them. It needs Linux, Go, micromamba and PgBouncer.
#
#   run.sh [FLAGS]        print a line of JSON for each system (--help lists the flags)
#   run.sh build          only install and build
#   run.sh chart FILE     draw such lines as SVG, on standard output
set -euo pipefail

nats_version=v2.15.3
etcd_version=v3.7.4
postgres_version=18.6

here=$(cd "$(dirname "$0")" && pwd)
# In the place of root, PostgreSQL runs as nobody, who cannot enter root's home.
[ "$(id -u)" = 0 ] && caches=/var/cache || caches=${XDG_CACHE_HOME:-$HOME/.cache}
cache=${PEERS_CACHE:-$caches/driftproof-peers}
peers=$cache/nats-$nats_version-etcd-$etcd_version
export PEERS_BIN=$here/bin
export PEERS_POSTGRES_BIN=${PEERS_POSTGRES_BIN:-$cache/postgresql-$postgres_version/bin}
export PEERS_DATA=${PEERS_DATA:-$cache/data}
export PATH=$PATH:/usr/sbin # where Debian puts PgBouncer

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
  [ -x "$PEERS_POSTGRES_BIN/postgres" ] ||
    micromamba create -y -q --always-copy -p "$(dirname "$PEERS_POSTGRES_BIN")" -c conda-forge "postgresql=$postgres_version" >&2
}

mkdir -p "$PEERS_BIN" "$PEERS_DATA"
go build -C "$here" -o "$PEERS_BIN/peers" .
if [ "${1:-}" != chart ]; then
  install_peers
  go build -C "$here/../.." -o "$PEERS_BIN/driftproof" ./cmd/driftproof
fi
[ "${1:-}" = build ] || exec "$PEERS_BIN/peers" "$@"
