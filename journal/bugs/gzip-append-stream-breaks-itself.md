# An append stream with gzip was cut off at its 37th unanswered request

## Found by

An independent test of the doors.

## How it showed

With 720 KB under way, the stream ended with "the door is working on 256 MiB of HTTP requests".

## Cause

It is [the same bug](idle-gzip-readers-shut-out-appends.md).

## Fix

See there.

## Cost

See there.

## Test

See there.
