# A new share beside feed positions of 59b2783 leaves gaps unless it is given `--block-split`

## Found by

A reading of the journal and the code.

## How it showed

Of 16 streams, 8 were in neither of two shares.

## Cause

That release split streams among shares in another way. A feed keeps nothing in the cluster, so the request of a new
share does not say which other shares belong with it. The old share was refused until it was given the option, but the new
one sends the same request as the first share of any new feed, and took the even split.

## Fix

We first wrote that none was possible, since the new share cannot be refused. But the old one can be, for good. So is any new share that asks for the old split.
Such a feed must move to new shares once. So that this loses nothing, an old share's position can be resumed as the whole feed.

| Option | Why not |
| --- | --- |
| Refuse only the first release's positions | That was built first, since blocks are also a cheap way to read a pool of millions in shares. But a new feed that gave the option to only some shares had the same gaps. A consumer group splits such a pool cheaply, and the cluster keeps its split |
| Let the old share go on, but only without `--follow` | A feed that a timer runs would leave the same gaps |
| Switch each old share to the even split at one log index | A stream would change its reader in the middle of a run, and a share that starts from the oldest event would still differ below that index |
| Give the old share the streams of both splits | No gap, but two readers would then get the same stream for ever |

## Cost

One upgrade step for feeds whose shares are split in blocks. If it is taken only after the upgrade, each event of the catch-up comes once for each old share.

## Test

`TestSharesThatAreSplitInDifferentWaysAreNotMixed` in `server`, on the cluster that 59b2783 wrote.
