# When a server has caught up

## Problem

A rolling restart waits for `status --wait` or `/readyz`, and then stops the next server. If the last one is still far behind, the majority now needs it, and appends wait until it has
caught up. The audit saw `status --wait` say healthy while a rebuilt follower lacked 4,892 entries. The limit was 10,000, from when entries were small. `/readyz` did not look at lag at all.

## Options

| Option | What went wrong |
| --- | --- |
| A lower count of entries | An entry holds one event or thousands, so no count suits two loads |
| The door compares the servers' service times | Right for the status, but a server's own `/readyz` would need the same rule again |
| The follower times the leader's commit index, on its own age | Built first. A review found that age stands still in a pause, so a follower that woke 30 s behind was well for a second. And a steady lag of 0.5 to 1 s made it flap |
| **The same, counted in the leader's beats** (09c54ed) | Chosen. A server is behind after a second, and well again once an entry takes under half of that |

A heartbeat's own commit index is capped at what the follower has, so the leader's true one travels in a field that was free. A server starts as behind, and is so again in each new term
until it has shown otherwise, which takes a beat. The door keeps its count of entries for the moment in which a server has woken and has not yet read a heartbeat.

We had assumed that a leader is never behind. The audit's new `ready` check showed otherwise in its first runs: a restarted server won an election with 131 MiB of log to replay, and was ready for
the 0.1 s until it handed over. A leader is now behind until it has applied an entry of its own term (f92067c).

## A status across an election

The door asks each server how it sees itself, and the answers are from different moments. A test caught one from just before an election beside one from just after, and `status` exited with 1
during a failover of 30 ms. The door could ask again, but then a door with a frozen clock would never answer. So the command does, for half a second (23dafd4).

## A stale read during a restart

The audit read with a revoked key, once in 9,493 tries of one run, from a server that had just restarted. A stale read needs only a sure disk, and so could come from halfway through the replay of the log, between the
key's creation and its revocation. It now waits until the server has applied what its disk had as committed (c0f455c). A server that has not heard of a revocation cannot refuse the key and also answer with no quorum,
so the docs now name that exception.

## What `/readyz` requires

A door must hear a leader. A server must also be at most about a second behind it, and have copied the events that it lacked at its start.
A storage node must be a working copy of its set, or else be empty and have heard from a leader that it is in none.
