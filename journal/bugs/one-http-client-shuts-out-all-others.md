# One client's small compressed calls filled a door's budget for bodies

## Found by

An independent test of overload.

## How it showed

Beside 3,500 waiting reads of 100 bytes, nearly all of another client's appends were refused.

## Cause

It is [the same bug](idle-gzip-readers-shut-out-appends.md). The budget also had [no
shares](stalled-uploads-shut-out-other-clients.md).

## Fix

See there.

## Cost

See there.

## Test

See there.
