# A feed without `--follow` never ended behind a faster writer

## Found by

An independent test of the manual, on real processes.

## How it showed

The steps for adding shares run each old share once more without `--follow`. A share that was slower than its writers never ended, so the new ones never started.

## Cause

All four clients stopped only at a page that had reached the moment at which it was asked for.

## Fix

A page that has not caught up says which log index it has reached, and where the log ends. A client that does not follow stops once it has reached the first end that it was told. The page's lag could not serve for that, since service time can stand still. The two fields are only in replies, and a client that gets none stops as before. A feed's last page may now end inside a batch that was appended after the feed began.

## Test

The conformance rule `AFeedEndsBehindAFasterWriter`.
