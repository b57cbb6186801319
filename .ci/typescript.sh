# shellcheck shell=bash
# Source this file from the repository's root. It lints, builds and tests the TypeScript client, and installs its
# tarball in a project outside the checkout. There it compiles the test programs, the example and the manual's code
# against the installed types, into $TYPESCRIPT_PROGRAMS.

typescript_project=${XDG_CACHE_HOME:-$HOME/.cache}/driftproof-ci/typescript/$(pwd | cksum | cut -d ' ' -f 1)
export TYPESCRIPT_PROGRAMS=$typescript_project/dist

(
  package=$PWD/clients/typescript manual=$PWD/docs/reference/typescript.md
  export npm_config_audit=false npm_config_fund=false npm_config_prefer_offline=true npm_config_loglevel=error
  rm -rf "$typescript_project" "$package/dist" &&
    mkdir -p "$typescript_project/test" &&
    cd "$package" &&
    npm ci &&
    npm run lint &&
    npm pack --pack-destination "$typescript_project" &&
    npm test &&
    cp -r tsconfig.json examples "$typescript_project" &&
    cp test/driver.ts test/live.ts "$typescript_project/test" &&
    cd "$typescript_project" &&
    awk '/^```/ { file = $0 == "```ts" ? "examples/manual" ++n ".ts" : ""; next } file { print > file }' "$manual" &&
    echo '{"type": "module"}' >package.json &&
    npm install ./driftproof-*.tgz @types/node@20 &&
    test -s node_modules/driftproof/LICENSE &&
    "$package/node_modules/.bin/tsc" --skipLibCheck false
)
