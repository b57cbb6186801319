# Senders that turned slow held up the quick ones of their key

## Found by

A trial of [the earlier fix](slow-senders-delay-quick-ones-of-their-key.md).

## How it showed

Sixty appends of 4 MB began quickly and then crawled. An append of 900 kB on a good link was not confirmed in 15 s.

## Cause

A sender was judged only by the start of its frame.

## Fix

It is judged again every 3 s. One that has slowed down moves to the slow senders' part of the room. If that is full, its connection is dropped, but only while a quick sender of its key waits. The append in the trial took 1.2 s.

## Cost

A sender that is dropped sends its frame again.

## Test

`TestASenderThatTurnsSlowGivesWayToAQuickOne` in `internal/door`.
