# A flipped bit hid an event from a lookup by subject

## Found by

Reading which bytes of an archived run are used without a checksum. No release had the fault.

## How it showed

One bit of a page's reference was wrong, in the object or on its way from the bucket. A feed of a subject then left out an event of that run, with no error.

## Cause

A lookup by locator reads single references from a run's top, which only a checksum of the whole top covers. A wrong offset of the page's first block was expected to fail
that block's checksum. But the offset also decided in which stretch of 16 KiB each block lay. If it moved the block out of the stretch that the locator named, no block was read.

## Fix

A locator counts stretches from the page's first block, and so does the reader. The choice of blocks then depends only on the page, which has a checksum.

## Test

`TestNoChangedBitHidesAnEventFromAnExcerpt` in `internal/storage/run`.
