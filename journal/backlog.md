# How far a block is behind its inbox

## Problem

In a trial pipeline a block had 17,866 events waiting, and its cursor was 51 ms old. An idle block's was 25 s old. So the only metric pointed at the wrong block, and retention went on deleting.

## Which inbox a pool reads

| Option | Verdict |
| --- | --- |
| A setting of the pool | Existing pools lack it, and it could disagree with what the workers do |
| The clients say so | Four clients and a new command, and those of 0.6.0 would stay invisible |
| **The blocks' cursors, which already end in a checksum of the inbox's name** | Chosen. A pool is unknown until one of its blocks has handled an event. It must [remember the checksum through a seek](bugs/seek-makes-a-pool-forget-its-inbox.md) |

A holder can write any cursor, and so name any inbox. The answer therefore goes only to a key that reaches that inbox.

## The age

| Option | Verdict |
| --- | --- |
| Read each block's next event | Exact. But a scrape of 4,096 blocks that are a day behind would wait for the archive |
| Keep times in the state | Every server would log and snapshot what only a metric needs |
| **Each server notes the partitions' ends each second, and thins the old notes** | Chosen. A day takes under 200 notes. Alone, it [lost events after a restart](bugs/backlog-age-starts-again-with-its-server.md), so an event from before the first note is now read |

Only the chosen ones were built.

## Not done

The refusals of `pool grow`, `trim` and `retention set` are the command's, so a program that calls the API meets none of them. [Another entry](retention-waits.md) has the rules that wait.
