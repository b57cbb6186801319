# A silent bucket stopped all age rules of a set

## Found by

An independent test of retention, on real processes.

## How it showed

While one limit fell in an archived run and the bucket gave no answer for 45 s, an event on the local disks with a limit of 20 s was kept for 87 s.

## Cause

One sweep served all age limits, and waited for the archived block. It then rested for as long as it had waited, or four times that.

## Fix

Each age limit has a sweep of its own, and past eight the longest share one. Such a sweep rests for at most a 32nd of its limit, or 5 s. A short timeout for archived blocks would have kept a slow bucket from ever answering. Size limits still share one sweep, so a silent bucket can delay them by some minutes.

## Cost

Limits that fall due together each pass over the streams once.

## Test

`TestAnAgeLimitThatFallsInASilentArchiveHoldsUpNoOther` in `internal/server`.
