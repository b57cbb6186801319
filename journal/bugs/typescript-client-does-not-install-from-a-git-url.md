# The TypeScript client did not install from a git URL

## Found by

The check of release 0.7.0's packages.

## How it showed

`npm install git+URL` failed for want of a `package.json`.

## Cause

npm takes a git repository's package only from its root, and the client is in `clients/typescript`.

## Fix

The root has a `package.json` that builds the client and exports it. The first try installed a package with no code, since npm obeyed the client's `.gitignore`, which lists `dist`. An empty `.npmignore` there takes its place.

## Cost

The client's dependencies are listed twice. Such an install builds the client, which took 53 s on a busy machine.

## Test

`TestAnInstallFromAGitURLHasTheTypeScriptClientsDependencies` keeps the two lists equal. The install itself was tried by hand, from a `git+file` URL into an empty project, which then imported the client. CI does not repeat that.
