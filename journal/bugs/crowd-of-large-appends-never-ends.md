# A burst of large appends that shared one link never ended

## Found by

An independent test of overload.

## How it showed

62 workers each sent 4 MB over 20 Mbit/s. All were cut off after 60 s, and began again together. They now finish in 109
s, where the link needs 99.

## Cause

It is [the same bug](door-cuts-slow-native-connections.md).

## Fix

See there.

## Cost

See there.

## Test

See there.
