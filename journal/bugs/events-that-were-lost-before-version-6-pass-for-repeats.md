# Events that were lost before version 6 pass for repeats

## Found by

It was left open by [the fix for later losses](lost-events-that-are-published-again-pass-for-repeats.md), and listed as a known issue.

## How it showed

An inbox's events were given up at version 5. After the upgrade their producer published them again under the same id. That was confirmed, and nothing was stored.

## Cause

A loss at version 5 left no note in the inbox.

## Fix

A producer has no running checksum exactly if it has published before version 6, or with no epoch. When the cluster reaches version 7, by an upgrade or a restore, the inbox doubts all that
such a producer has published. An issued id is spared if its inbox has no trim, and the cluster has never had a gap. From then on apply fences a publish with no epoch, so no producer loses its checksum again.

| Other way | Why not |
| --- | --- |
| Give each such producer the empty checksum at the upgrade, as the first patch did | A running producer that began at 1 knows its true checksum, and its next publish would get a conflict. So the inbox takes the sender's at the first publish |
| Have the door refuse every publish with no epoch | A producer of 0.6.0 that was opened at version 5 names none until it looks itself up, and a refusal would stop it. A fence makes it look up. The door refuses only one that still names none after that, which is a client of 0.5.0. For that it now reads the head of every publish |
| Let the doubt begin some seconds after the upgrade, for the sake of retries | The loss would stay open for that time, and a producer that is cut off for longer is stopped all the same |

Real processes went from 0.5.0 through 0.6.0 to this release, with a trim between. Sixteen of 0.6.0's `publish` ran on through it all, half of them begun at version 5, and each line was stored once. Two of 0.5.0 stopped with the door's advice.

## Cost

Such a producer that reads its source from the start must resume instead. One that has to repeat a publish from just before `upgrade finish`, because the answer was lost, gets a conflict. That takes a failure at that moment.

A Go client of 0.5.0 that begins after number 1 still confirms repeats by itself. Its request for the producer's numbers is the same as one of 0.6.0, which needs the true answer. It can store nothing at version 7, so no such program goes on working unnoticed.

## Test

`TestEventsThatWereLostBeforeVersion6DoNotPassForRepeats` and `TestARunningProducerGoesOnThroughTheUpgrade` in `internal/authority/state`, which failed before, and
`TestOnlyAClientThatCannotNameAnEpochIsStoppedForIt` in `internal/door`. `TestRollingUpgrade` now has a producer of the earlier release attached.
