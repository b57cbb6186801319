# Stale reads served a revoked key, and give trimmed events

## Found by

The audit, for keys, and an independent check of clients' records, for trims.

## How it showed

A follower was cut off. A trim and a key's revoke were confirmed, and 12 s later that follower gave the trimmed events,
and served the key. With no fault at all, a follower gave a trimmed event to about one stale read in some hundreds that
followed the trim at once.

## Cause

A stale read is answered by one server from its own state, and both commands were confirmed by a majority.

## Fix

A server that hears nothing cannot tell whether the others are down, or have gone on without it. It must answer in the
same way in both cases. So one of three promises has to give way, whatever the clocks do:

| Give up | Consequence |
| --- | --- |
| Stale reads work with no majority | They would end seconds into every power cut or partition, which are their only use |
| The command is confirmed while a server is away | It takes effect on the majority, but its caller waits |
| No server answers against a confirmed command | The bug |

**For keys it is fixed,** by the second row. A revoke is rare, and its caller needs to know that it holds everywhere.
The door confirms it only once every member has saved it, and otherwise names the servers that have not. Doors that hear
the leader refuse the key at once, so they pass nothing on to a server that is cut off. The audit and the simulation
again forbid even a stale read after a confirmed revoke, at any time during their faults.

**For trims it is fixed only among the servers that are well.** The door has each of those catch up before it confirms a
trim. A server that is cut off, or was killed before it saved the trim, still gives the trimmed events to a stale read.
The second row would stop every program that trims as it goes, for as long as one server is down. That is worse than the
bug, since such a read gives only what the same key could read a moment before. `erase` is the command that waits for
every node.

The first row was tried later, for the outage keys that are now the only ones to get such reads. The trial then passed, and six tests of
reads in an outage failed, among them `TestOnlyAStaleReadWorksWithoutAQuorum`. No rule can pass both. In that test and in the trial a server
has the same events, hears no peer, and gets the same request, and only the trial's peers are alive and have confirmed a trim.

A fourth way was worked out and not built: to serve stale reads only while the other servers refuse connections, which
suggests that they are down. A firewall that rejects looks the same, and a machine with no power does not.

## Cost

While a server is down or cut off, a revoke takes effect but does not succeed. A trim takes one more round of queries,
and up to 1 s just as a server falls silent.

## Test

`TestARevokeIsConfirmedOnlyOnceEveryServerHasIt` and `TestAStaleReadOfAWellServerGivesNoTrimmedEvent`. The trim on a
server that is cut off is an expected failure.
