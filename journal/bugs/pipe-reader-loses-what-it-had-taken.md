# `feed --position-file` into a pipe loses what its reader had taken and not handled

## Found by

A reading of the journal and the code.

## How it showed

A reader that dies while it handles the last event of a page loses that event, and one that queues its
input loses its queue.

## Cause

A pipe shows that bytes were read, and nothing more.

## Fix

There is none. A reader that has handled an event and then dies looks the same from the other end as one that dies just
before. Never saving the last event would not help a reader with a queue. [The options](../truth-for-readers.md) were
weighed when the command was built. It promises only to save what has been read.

## Cost

None.

## Test

The expected failure `leads/pipe-reader-loses-what-it-had-taken`.
