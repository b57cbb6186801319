#!/usr/bin/env bash
# Runs the whole pipeline on a cluster of its own, kills a worker, an export and the leader, and has DuckDB count the scans in the
# Parquet files. Every age limit is one second, so only its wait for the readers keeps the scans. It needs Go and duckdb.
set -euo pipefail
port=${PORT:-7700} scans=${SCANS:-20000} dir=$(mktemp -d)
trap 'jobs -p | xargs kill 2>/dev/null || true; wait; rm -rf "$dir"' EXIT
command -v duckdb >/dev/null || { echo "install DuckDB first" >&2 && exit 2; }
cd "$(dirname "$0")/../.."
go build -o "$dir/bin/" ./cmd/driftproof ./cmd/driftproof-export ./examples/tracking
cd "$dir"
unset "${!DRIFTPROOF_@}"
export PATH=$dir/bin:$PATH HOME=$dir DRIFTPROOF_ADDR=127.0.0.1:$port,127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2))

# await WHAT COMMAND... waits two minutes at most for the command to succeed.
await() {
  local deadline=$((SECONDS + 120))
  until "${@:2}" >/dev/null 2>&1; do
    ((SECONDS < deadline)) || { tail -n 20 ./*.log && echo "gave up waiting until $1" && exit 1; } >&2
    sleep 0.2
  done
}

# scan FROM TO publishes those lines of a scanner's log. Each fifth label is read twice, which the workers' state drops.
scan() {
  seq "$1" "$2" | awk '{ for (i = 0; i <= ($1 % 5 == 0); i++) printf "{\"parcel\": \"p%d\", \"depot\": \"d%d\", \"note\": \"%d\"}\n", $1 / 4, $1 % 9, $1 }' |
    tracking scan "log-from-$1"
}

work() { tracking work 2>>workers.log & }
copy() { driftproof-export parquet warehouse files --file-age 1s --lease 3s "$@" 2>>export.log & }
query() { duckdb -csv -noheader -c "SELECT $1 FROM 'files/*/*.parquet'"; }
exported() { (($(query 'count(*)') >= $1)); }
says() { grep -q "$1" <<<"$(driftproof status)"; }

driftproof dev --port "$port" --dir cluster >dev.log 2>&1 &
await "the cluster is ready" grep -q 'is ready' dev.log
driftproof inbox create arrivals --partitions 4
driftproof pool create depots --shards 64 --partitions 4
driftproof group create warehouse --prefix depots/ --shares 2
driftproof retention set arrivals/ --prefix --max-age 1s
driftproof retention set depots/ --prefix --max-age 1s --wait-for warehouse
driftproof retention set depot-state/ --prefix --max-bytes 100MiB 2>/dev/null
mkdir files
work && worker=$!
copy --new-folder && export=$!

echo "Publishing $scans scans, and killing the worker and the export among them."
scan 1 $((scans / 4))
await "the first scans are exported" exported 1
scan $((scans / 4 + 1)) $((scans / 2)) &
kill -9 "$worker" "$export"
wait $! "$worker" "$export" 2>/dev/null || true
await "retention waits for the group" says 'waits for the group'
await "retention waits for the pool" says 'waits for the pool'
driftproof status | grep Retention
driftproof pool blocks depots

echo "Starting new ones, and killing the leader."
work
copy
scan $((scans / 2 + 1)) "$scans" &
scanner=$!
leader=$(driftproof status | awk '$2 == "leader" { print $3 }')
kill -9 "$(awk -v door="$leader" '$2 == door { print $3 }' dev.log)"
wait "$scanner"
await "all scans are exported" exported "$scans"
sleep 3 # for any that would come twice

counted=$(query "count(*), count(DISTINCT regexp_extract(decode(data), '\"note\": \"([0-9]+)', 1))")
echo "DuckDB counts ${counted/,/ scans, of which } differ."
[ "$counted" = "$scans,$scans" ]
