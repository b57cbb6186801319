# Servers could disagree at the limit of 4 GiB of names

## Found by

A reading of the code.

## How it showed

It was shown only in the state machine, since it takes about 16 million long names. A server that had loaded a snapshot would create a stream that the others refused.

## Cause

The limit counted the chunks of memory that held the names. A snapshot leaves out the names of adopted streams. It also brings the others back in the order of their ids, which packs them differently once ids have been used again.

## Fix

Loading a snapshot adds the names of adopted streams again, which costs the memory that the other servers already spend. From cluster version 6, the limit counts the names' bytes, and leaves room for any packing. That lowers it by 0.4%.

## Test

`TestServersAgreeAtTheLimitOfNames` in `internal/authority/state`. Every test that runs a loaded machine beside its original now also compares the counts behind the other limits after each entry. None of those differed.
