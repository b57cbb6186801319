# One hung connection stopped a TypeScript or Python worker's appends

## Found by

A trial behind a Service with a dead gateway, and a reading of gRPC's source.

## How it showed

TypeScript stored nothing for a minute while a connect hung. Python waited 65 s on a silent connection, and ended a slow one every minute.

## Cause

Node fails no call of a session that is destroyed while it connects. gRPC times only a ping's answer, and ignores other bytes.

## Fix

[Each connection is judged by its own progress](../names-and-connections.md#each-connection-is-judged-by-its-own-progress).

## Test

`EachConnectionIsJudgedByItsOwnProgress` in clients/conformance. No test in CI keeps a slow connection for over a minute.
