# A seek stopped the shares of a Parquet export that had no file

## Found by

An independent test of the export.

## How it showed

After `group seek --since 1h`, three shares of four failed at every grant.

## Cause

They read from an empty position, which the service refuses after a seek.

## Fix

A share stores the position of its very first page at once: in the bookmark if that has no event, and otherwise in a file.

## What is left

A seek before a share's first page is still refused with that error, since the operator may mean the export to begin there.

## Cost

A share's first file may have only one event.

## Test

`TestASeekStopsNoShareThatHasClosedNoFile` in `cmd/driftproof-export`.
