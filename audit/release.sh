#!/usr/bin/env bash
# Audits this checkout as a release: with clients in all four languages, a bucket, and an upgrade from the earlier release.
# Run `.ci/run integration` once before, for its tools. README.md says what each run does.
#
#   audit/release.sh DIR           builds in DIR, and makes the runs `upgrade` and `faults`, one after another
#   audit/release.sh DIR faults    makes only that one; `build` makes none
#
# SEED draws the faults. With TOGETHER=1 the runs share the machine, and want about four cores each. FLAGS go to each run.
set -euo pipefail
cd "$(dirname "$0")/.."
mkdir -p "$1"
dir=$(realpath "$1")
shift
(($#)) || set -- upgrade faults
seed=${SEED:-$RANDOM}
earlier=$(sed -n 's/^const earlierCommit = "\(.*\)"/\1/p' internal/testing/releases/releases.go)

# once OUT CHECKOUT PATHS... succeeds if OUT was last built from other sources, and empties it then.
once() {
  local out=$1 sum
  sum=$(git -C "$2" ls-files -z --cached --others --exclude-standard "${@:3}" | (cd "$2" && xargs -0 cksum) | cksum)
  [ "$sum" != "$(cat "$out/built" 2>/dev/null)" ] && rm -rf "$out" && mkdir -p "$out" && echo "$sum" >"$out/building"
}

python_client() {
  once "$2" "$1" clients/python proto || return 0
  "${XDG_CACHE_HOME:-$HOME/.cache}/driftproof-ci/python/bin/python3" -m venv --system-site-packages --without-pip "$2"
  rm -rf "$1/clients/python/build"
  "$2/bin/python3" -m pip install -q --no-index --no-deps --no-build-isolation "$1/clients/python"
  mv "$2/building" "$2/built"
}

typescript_client() {
  once "$2" "$1" clients/typescript proto || return 0
  export npm_config_audit=false npm_config_fund=false npm_config_prefer_offline=true npm_config_loglevel=error
  (cd "$1/clients/typescript" && rm -rf dist && npm ci && npm pack --pack-destination "$2")
  (cd "$2" && echo '{"type": "module"}' >package.json && npm install ./driftproof-*.tgz)
  mv "$2/building" "$2/built"
}

java_client() {
  once "$2" "$1" clients/java proto || return 0
  rm -rf "$1/clients/java/target"
  (cd "$1/clients/java" && mvn --offline --quiet --batch-mode "-Dmaven.repo.local=$2/repository" -Dmaven.test.skip package \
    org.apache.maven.plugins:maven-dependency-plugin:3.5.0:copy-dependencies -DincludeScope=runtime "-DoutputDirectory=$2")
  cp "$1"/clients/java/target/driftproof-*.jar "$2"
  mv "$2/building" "$2/built"
}

go_client() {
  go build -C "$1" -buildvcs=false -o "$2/" ./cmd/driftproof ./audit
}

# The earlier Go clients are this audit's, built on that release's package, which keeps no state and has no rule that waits.
if [ ! -d "$dir/$earlier" ]; then
  git clone -q --shared --no-checkout . "$dir/$earlier"
  git -C "$dir/$earlier" checkout -q "$earlier"
fi
rm -r "$dir/$earlier/audit"
cp -r audit "$dir/$earlier"
cat >"$dir/$earlier/audit/worker_relay_state.go" <<'END'
package main

import ("context"; "errors"; "github.com/driftproof/driftproof")

func (*workerCmd) copyCounted(*driftproof.Block) error { return errors.ErrUnsupported }
func limitRelays(context.Context, *driftproof.Client) error { return errors.ErrUnsupported }
END

pids=()
for language in go python typescript java; do
  "${language}_client" "$PWD" "$dir/new/$language" >"$dir/build-new-$language.log" 2>&1 &
  pids+=($!)
  "${language}_client" "$dir/$earlier" "$dir/old/$language" >"$dir/build-old-$language.log" 2>&1 &
  pids+=($!)
done
for pid in "${pids[@]}"; do
  wait "$pid" || { tail -n 20 "$dir"/build-*.log && exit 1; }
done
[ "$1" != build ] || exit 0

# SeaweedFS names sockets in /tmp after its ports, so two with the same ports collide even across network namespaces.
: "${DRIFTPROOF_TEST_S3_PORT:=$((19000 + $$ % 100 * 8))}"
. .ci/s3.sh
trap stop_s3 EXIT

run() {
  local name=$1 began=$SECONDS flags twins=go-2,go-3,blocks-2,consumer-2,producer-2
  case $name in
  upgrade)
    flags=(--for 9s --midway 2 --flood 0 --backups 0 --only "kill,pause,partition,transfer,amnesia,old-disk,empty-disk"
      --old-binary "$dir/old/go/driftproof" --old-audit "$dir/old/go/audit" --old-python "$dir/old/python/bin/python3"
      --old-node-modules "$dir/old/typescript/node_modules" --old-java-jars "$dir/old/java"
      --without "$twins,go-1,http,grpc,cli,blocks-1,consumer-1,python,typescript,java,finder,reader,keys,seeker,feeds")
    ((seed % 2)) || flags+=(--gentle)
    ;;
  faults) flags=(--each --for 20s --overload 15s --flood 5s --backups 1 --without "$twins" --only "wild-clock,damaged-disk,amnesia,replace,replace-store") ;;
  *) echo "no run is named $name" && return 1 ;;
  esac
  rm -rf "${dir:?}/$name"
  # shellcheck disable=SC2086 # FLAGS has several words
  if "$dir/new/go/audit" run --seed "$seed" --dir "$dir/$name" --binary "$dir/new/go/driftproof" --sets 1 --rate 50 --relays --cuts 3s --zone east \
    --bucket "${DRIFTPROOF_TEST_ARCHIVE/\/test?//$name?}" --python "$dir/new/python/bin/python3" --node-modules "$dir/new/typescript/node_modules" \
    --java-jars "$dir/new/java" "${flags[@]}" ${FLAGS:-} >"$dir/$name.log" 2>&1; then
    echo "ok    $name ($((SECONDS - began)) s): $(grep ' streams; ' "$dir/$name.log")"
    rm -rf "${dir:?}/$name"
  else
    echo "FAIL  $name, whose folder is kept" && grep -v ' 0 failed$' "$dir/$name.log" && false
  fi
}

echo "seed $seed, at $(git describe --always --dirty)"
failed=0 pids=()
for name; do
  if [ -n "${TOGETHER:-}" ]; then
    run "$name" &
    pids+=($!)
  else
    run "$name" || failed=1
  fi
done
for pid in "${pids[@]}"; do
  wait "$pid" || failed=1
done
exit $failed
