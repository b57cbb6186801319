# A key that came only by datagram was missing from the metrics

## Found by

An independent reading of how keys and limits are enforced.

## How it showed

A door that had a path of a key, and never a connection, left it out of `door_key_bytes_total` and did not identify it in the log of slow appends.

## Cause

A key's meter was reported and kept only once it had a name, which only a connection brings.

## Fix

The opening of a path gives the meter the key's id. The label `key` is empty at such a door, and the log has `key_id` too.

## Cost

One lock and one lookup for each opening.

## Test

`TestAKeyThatComesOnlyByDatagramIsInTheMetrics` in `internal/door`.
