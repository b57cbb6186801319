# The retry of a publish that began with a repeat got a conflict

## Found by

The audit, in two runs of four. No release had the fault.

## How it showed

An HTTP publish began with the inbox's latest event, as a sender does to have it compared. It was stored, and its answer was lost. The same call, with the same mark, then got `CONFLICT`.

## Cause

The inbox could compare its latest event, and all of its last publish. Once the call's new events were stored, its first event was neither.

## Fix

The inbox also keeps the checksum of the event before its last publish. Working the running checksum back from the mark would have needed no new field, but would have confirmed that event unseen.

## Test

`TestARetryThatBeganWithTheLatestEventIsCompared` in `internal/inbox`.
