# A restore forgot the earlier forks

## Found by

Independent tests of the connectors and of the core.

## How it showed

A read with no mark was rightly refused after a recovery or a restore. After a second restore, which lost nothing, it succeeded and skipped events.

## Cause

[A restore forgot the earlier epochs](settle-denies-restored-appends.md).

## Fix

The state keeps them, and the earliest fork bounds such a read.

## Cost

None beyond that fix.

## Test

`TestARestoreKeepsTheEarlierForks` in `internal/authority/state`.

An independent test of the core found it too, as `restore-forgets-a-recoverys-fork-and-an-unmarked-read-skips`.
