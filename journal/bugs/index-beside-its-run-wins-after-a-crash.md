# After a crash, a node dropped a run for its index without checking the object

## Found by

The simulation, with seed 60.

## How it showed

A server was killed, and an object was damaged while that server still had the whole run. After its start it had only the index, so the last sound copy was gone.

## Cause

The server died after it had renamed the index, and before it had removed the run. At its start the index won, on the strength of a check from before the crash. We read this from the story, which does not list the files at the moment of the kill.

## Fix

If whole runs cover all of an index at the start, they stay and the index goes. The node then checks the object again.

## Cost

After such a crash, the node reads one object again.

## Test

`TestANodeThatDiesWithARunAndItsIndexKeepsTheRun` in `internal/storage`.
