# Three clients confirmed uncompared repeats during the upgrade

## Found by

A trial of the clients of both releases at each stage of the rolling upgrade.

## How it showed

Under an id that had 50 events, the new Java, Python and TypeScript clients sent other events, and every call and the close succeeded. At a door of 0.6.0 a short replay
was enough. At a new door before `upgrade finish`, it took a start from a middle number. No release had either fault in this form.

## Cause

Both took an unknown for a fact. The clients read a missing `uncompared` as false. And before version 7, the door dropped the verdict that repeats can never be compared, and answered false.

## Fix

`uncompared` is optional, and a client [checks for itself](../uncompared-repeats.md#at-a-door-of-060) if it is missing. A door sets it for every repeat that it has not compared,
and treats a request with `replay` alike at every version.

## Test

`NoUpgradeConfirmsARepeatThatIsNotCompared` in clients/conformance runs all four clients against the program of 0.6.0. Three failed without the fix, at both stages.
