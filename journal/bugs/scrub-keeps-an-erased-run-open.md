# The scrub kept a run open after an erasure had replaced it

## Found by

An independent reading of the code. It was then shown in a unit test, and not on real processes.

## How it showed

The scrub read a deleted run to its end, at 16 MiB a second. Until then its space stayed taken, and its bytes could be read through the open file.

## Cause

The scrub did not look whether its run was still current.

## Fix

It looks at each read, and stops at the next block.

## Cost

One search of the catalog for each read. An erasure does not wait for the scrub, which lets go after at most one more pause of 63 ms.

## Test

`TestTheScrubLetsGoOfARunThatIsReplaced`.
