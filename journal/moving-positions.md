# Seeing and freeing a stuck share or block

## Problem

One event that a handler could not parse, or one trim, stopped a whole share. The only ways on were a redeploy or a new group, and no command said which share it was.

## Past one event

| Option | Why not |
| --- | --- |
| Move the share's position past the event | It also passes every event between the saved position and that one, and does nothing for a consumer that keeps its own position |
| Trim the stream | It deletes the event, and all before it, for every reader |
| **The group lists events that its pages leave out** | Chosen. Nothing else is lost, and no holder is revoked |

Trims are skipped in the same way: the group has a log index through which they do not stop it. Going on by default was rejected, since it would be a silent skip.
Released Go clients fail by themselves on any missed event, so what an operator allows travels in a field of its own, which they ignore.

## To a time or to the start

A seek is one command. It revokes the holder, whose next save would undo it, and stores a short marker as the share's cursor. The state machine thus needs neither the
format of positions nor any event. The first page that is asked for with a marker of a time bisects the log by reading pages. A server remembers the search, so all shares
use one, and a request that is sent again goes on with it. A probe that finds nothing passes over a whole run, so the search is slow on very large runs. That was not measured.
Service times in runs' footers would be quicker, but users know wall times, and the two drift apart whenever the cluster is down.

A block's cursor is a position in a source that the service cannot read. So a seek can set or clear it, and the source must say which position a time has.

## The age of a block's cursor

It is kept for each partition in its pool, and not in the shard's record, which is one full cache line. It counts from the block's creation, so a worker that never stores
anything shows too. An idle partition looks the same, which is why the alert is a ticket.

## Saves that need no storage set

A share's save went to the set that had the share's slot. With one of two sets full, half of the shares stood still, though they read only the other set, and retention
then deleted what they had not read. A save of a share has no events, so the door now sends it to set 0, in the log entry itself. Sending every save without events there
was rejected: on an ordinary shard it would overtake the same lease's appends. Saves still stop when the servers' own disks are full, as all appends do.
