# The TypeScript client still destroyed one kind of session inside Node's HTTP/2 parser

## Found by

A review of the known issues.

## How it showed

By reading. Destroying sessions from the parser's callbacks [had corrupted the heap of Node 20](../doors-in-other-languages.md#what-went-wrong), and one such call was left, for an idle connection that a door ends. It was never seen to crash.

## Cause

That call could not simply wait for the next turn: Node has by then begun a graceful close, and waits for the door to hang up. A first attempt hung in that way.

## Fix

The call waits for the next turn like the others, and then destroys the socket too. The fault inside Node is still not located.

## Cost

None.

## Test

"a door's goodbye does not have the session destroyed from inside Node's parser" in `clients/typescript/test/connection.test.ts`.
