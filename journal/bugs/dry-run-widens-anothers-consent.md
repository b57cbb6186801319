# One operator's dry run widened what another gave up

## Found by

An independent test of the operator's tools, by reading the code.

## How it showed

One operator listed a loss, the loss grew, and another listed it. The first one's `--accept-risk` then gave up all of it.

## Cause

The leader kept one list for all callers.

## Fix

It keeps one for each API key.

Operators who share a key are still not told apart, which is a known issue. That needs the second command to quote something that the first has printed, and so a new flag and a new field in the API. Bounding the consent by every earlier dry run would instead refuse a lone operator who has read the latest list.

## Cost

The dry run and `--accept-risk` must use the same key. The leader keeps a list for each admin key that has asked, until a loss is accepted.

## Test

`TestAnotherKeysDryRunWidensNoConsent` in `internal/server`.
