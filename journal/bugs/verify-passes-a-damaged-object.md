# `verify` passed a damaged object

## Found by

A review of the promises that had been weakened.

## How it showed

One bit of an archived object was wrong. Reads failed, and `verify` said that all copies agree.

## Cause

Each node only opened the objects, which reads the end of their indexes.

## Fix

The members of a set share its objects out by a hash of where each begins, and read them through. Having every member read all would treble what a bucket charges. The check follows the ledger as it goes, since an object may be replaced during the hours that it can take.

## Cost

`verify` reads the whole archive once.

## Test

`TestAVerificationReadsEachArchivedObjectThroughOnOneNode` in `internal/storage`.
