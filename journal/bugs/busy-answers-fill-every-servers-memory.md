# Answers of "busy" filled every server's memory

## Found by

An independent test of the limits, on real processes.

## How it showed

A write key asked for one held shard 4,096 times in each call, in many sessions, and never acknowledged the answers. All servers passed 1 GiB in 15 s.

## Cause

[An earlier fix](refused-acquires-fill-every-servers-memory.md) bounded only refusals for each key. Other changes were bounded for each session, and a key may open a million.

## Fix

From cluster version 6 on, each key has a bound on how many more unapplied changes its sessions have than shards. That covers answers of "busy", withdrawals and
grants that were released, with no rule for each. From half the bound on, a session with such changes must apply them before it acquires, releases or joins. At the bound,
the key's other sessions may still name four shards in a call, but join no pool. Renewals are never refused.

A session that applied all but its last change also kept the whole array, which is now copied once most of it is forgotten.

Refusing before the request is logged would protect version 5 too, but the leader would have to take each door's entry apart and know what the entries before it add. So the bound waits for `upgrade finish`.

## Test

`TestUnappliedChangesOfAKeyAreBounded` in `internal/authority/state`.
