# A block's cursor names its inbox

## The problem

`ReadInbox` saved a bare number. A pool that was deployed against another inbox, or moved by a mistyped seek, passed over that
many events in silence.

## Options

| The reader | Cursor past the end | Cursor of another inbox that is as long | Why not alone |
| --- | --- | --- | --- |
| Refuses a cursor past the partition's end | seen, until the partition grows | not seen | It only delays the skip |
| Also saves that refusal in the cursor | seen | not seen | Producers usually fill a new inbox before its readers start |
| Has the service bind a pool to an inbox | not seen | seen | It needs a new command, and a cluster version |
| **Saves the refusal, and a checksum of the inbox's name** | seen | seen | |

The name itself can be longer than a cursor. An inbox can be deleted only if it never stored an event, so a name stands for one history.

| Cursor | Meaning |
| --- | --- |
| `N CHECKSUM` | The events up to N of that inbox were handled |
| `N` | An operator, or release 0.5.0, says so. It is trusted if the partition has had N events and [no other inbox fits](bugs/bare-cursor-of-another-inbox-is-trusted.md), and gains its checksum at once |
| `N+` | The same, and the events that have been trimmed when the reader starts are passed over. That consent is used once |
| `N!` | It was past the partition's end |

## Costs

A cursor has 17 more bytes, and each grant makes one more call. A program that parses the whole cursor as a number must take
its first word. A worker of 0.5.0 refuses the new cursors, so during a rolling deploy a block that moves to an old worker waits
until it reaches a new one again.
