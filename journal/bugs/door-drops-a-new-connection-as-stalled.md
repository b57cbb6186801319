# A door dropped a new connection as stalled

## Found by

An independent test of the operator's tools, on real processes.

## How it showed

Once a door had run for a minute, 18 of 65,708 dials failed with "it is not a Driftproof door".

## Cause

A new connection counted as having last written at the door's start. If the first check came during its first write, it seemed to have stalled for that long.

## Fix

The time begins when the connection is accepted. It costs nothing.

## Test

`TestANewConnectionIsNotStalledDuringItsFirstWrite` in `internal/door`.
