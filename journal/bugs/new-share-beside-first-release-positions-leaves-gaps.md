# A new share beside feed positions of 59b2783 leaves gaps unless it is given `--block-split`

## Found by

A reading of the journal and the code.

## How it showed

Of 16 streams, 8 were in neither of two shares.

## Cause

That release split streams among shares in another way. A feed keeps nothing in the cluster, so the request of a new
share does not say which other shares belong with it.

## Fix

There is none beyond the refusal that exists. A share with such a position is refused until it is given the option, and
the message says to give it to every share. The new share sends the same request as the first share of any new feed, so
it cannot be refused.

## Cost

None.

## Test

The expected failure `leads/new-share-beside-a-position-of-the-first-release-leaves-gaps`.
