# Events that a call has taken

## The rule

A call either refuses its events or takes them. Taken events are stored once and in order, or the caller is told. Release 0.5.0 broke that
in a dozen ways, which differed between the four clients, because the conformance suite had no operation for a producer or for closing.
It has them now, in `taken_test.go` and `producers_test.go`.

## Closing

A close drains the handlers, refuses new events, flushes, and reports. Refusing any sooner would break a handler's last publishes.

Each client has one record of failures that nobody has heard of. Leases and producers add to it, a call that returns a failure takes it out,
and the close returns what is left. Once the close has begun nothing is taken out, so its result does not depend on a race with other callers.

A lease that a pool has dealt counts only if it fails during the close. Otherwise every worker that had ever lost a lease would fail as it
exits, though the next holder has long since stored those events from the cursor.

## How long a close waits

| Option | Against it |
| --- | --- |
| A fixed time, as before | It drops events on a healthy cluster, behind a slow link or a key's limit |
| For as long as a door answers | It never ends while the inbox's storage set is stopped |
| **Until nothing has been confirmed for a while** | One call of 1 or 2 MiB can take longer than that |

So the Java, Python and TypeScript producers now size each call to take a quarter of a lease. They begin at 16 KiB and at most double, which
costs a new producer six or seven round trips. One `send` is never split, so a close still gives up, with an error, on one that alone takes longer than its patience.

## The order of calls

Calls that wait stand in one line for each lease or producer, and get their numbers at its head. A cancelled call has therefore taken nothing.
In Java and Python, `append`, `publish` and `flush` must survive a cancellation, so the call ahead of them runs them as it leaves. TypeScript needs no line,
since it numbers events before it waits and has no way to cancel a send.

## Repeats

A checksum of each event would make a producer's record unbounded, so no inbox can compare every repeat by itself. Version 6 adds one running
checksum: the sum of a hash of each event with its number. A sum does not depend on where publishes are cut, and a sender that starts in the
middle can still say what it adds. Apply compares it before it stores anything after the repeats.

An HTTP caller would need XXH64 to compute it. Instead the door computes it, and hands it back in an opaque mark, which the caller passes on.

The same mark names the epoch. Stopping every producer at a recovery would stop web servers that have lost nothing, so only those with names
stop. They are the ones whose numbers several processes take from one source, which the recovery may have changed.

We considered failing the close of a producer that stops among its repeats, which would report the last case that nothing compares. But a job
that is run again for an old range of numbers, as the manual allows, would then always fail. The command `publish` has the whole input, so it does fail.

A publish's head has grown by 20 bytes and a record by 8, and a sender hashes each event once more. We did not measure that.
