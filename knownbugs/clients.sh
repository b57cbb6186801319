#!/usr/bin/env bash
# Builds the Python, TypeScript and Java clients into a folder, unless they are there. trial.sh runs it from the repository's root.
set -euo pipefail
out=$1
[ ! -f "$out/built" ] || exit 0
mkdir -p "$out/source" "$out/typescript"
git ls-files -co --exclude-standard clients/{python,typescript,java} proto buf.yaml | tar -cf - -T - | tar -xf - -C "$out/source"

"$GRPC_PYTHON" -m pip install -q --root-user-action ignore --no-index --no-deps --no-build-isolation --target "$out/python" \
  "$out/source/clients/python"

export npm_config_audit=false npm_config_fund=false npm_config_prefer_offline=true npm_config_loglevel=error
cd "$out/source/clients/typescript"
npm ci
npm pack --pack-destination "$out/typescript"
cd "$out/typescript"
echo '{"type": "module"}' >package.json
npm install ./driftproof-*.tgz

cd "$out/source/clients/java"
mvn --offline --quiet --batch-mode "-Dmaven.repo.local=$out/maven" -Dmaven.test.skip package \
  org.apache.maven.plugins:maven-dependency-plugin:3.5.0:copy-dependencies -DincludeScope=runtime "-DoutputDirectory=$out/java"
cp target/driftproof-*.jar "$out/java"
touch "$out/built"
