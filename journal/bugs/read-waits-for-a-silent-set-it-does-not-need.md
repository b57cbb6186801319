# A read waited for a silent set that had none of its events

## Found by

An independent test of the storage sets.

## How it showed

Streams were written on the servers, and their slots then moved through a set that fell silent. Reads of them timed out.

## Cause

A read asked each set that its stream had ever been in, newest first, and waited for all of one set's nodes before it tried the next.

## Fix

A read leaves out the sets that the stream came to after its last append. Of the rest it asks the nodes that are not known
to be silent, and waits for silent ones only if no set had the event (`askEach` in `query/unneeded.go`). The search for
a token's end does the same.

## Cost

None.

## Test

`TestAReadDoesNotAskASetThatItsStreamCameToLater` in `authority/replica`.
