# Vouches that lapse

## Problem

A vouch consents to one recovery, now, with the options that it states. But it [left a mark](epochs.md#who-begins-the-epoch) on its server's disk, which could begin a recovery weeks later. The mark could not
simply expire. The vouch had cleared the server's note that it had lost writes, and had overwritten its witness and its record. Without the mark, that
disk would have passed for a sound one.

## What we chose

A marked server trusts its disk only in memory. Its writes save the doubts that it had before, and no mark, and they leave the witness and the record alone. The
first write in the new epoch makes the trust last. So a restart ends a vouch by itself, and a running server can go back to how it stood. It does so
when it hears a leader, or has not heard for 10 s from a majority that has none. That time is taken from the clock, so a pause counts.

A server that is marked because it has dropped entries counts as having lost writes once its mark lapses. So does one that finds a mark which 0.5.0 has saved.

In `models/epoch.pml`, a mark may now lapse at any step. That is safe, and it is unsafe if the server stays sure.

## Options

| Option | Why not |
| --- | --- |
| Void a mark if another log has a commit of a later term | The history that the vouch gave up can have any term |
| Keep the mark on the disk, with the time of the vouch | Wall clocks may be wrong, and the doubts must be kept all the same |
| Lapse only at a restart | A server that is paused or cut off returns just as late |

## Cost

A server that restarts between its vouch and the election needs another vouch. Three tests had relied on a vouch that outlasts its process:

| Test | Now |
| --- | --- |
| `TestClusterRecoversUnaidedWhileAVouchedServerCatchesUp` | It still demands a leader with no operator, and now demands that no epoch begins. It had expected the needless one |
| `TestServerLeavesAnEpochThatTheOthersNeverHeardOf` | It vouches again after the restart |
| `TestTheLatestOptionsOfEachVouchAreThoseOfTheRecovery` | It no longer restarts a server to see that its corrected options were saved |
