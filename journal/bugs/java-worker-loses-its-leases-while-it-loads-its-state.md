# A worker lost its leases while its handlers read

## Found by

An independent test of the Java, Python and TypeScript clients.

## How it showed

A Java worker on one core took over 512 blocks, each with 200 events of 2 ms since its snapshot, and lost its session within 15 s. Handlers that looped over `read` or `publishAsync` did the same.
The new rule showed it in Python too, where a renewal took 6 s beside 512 reads.

## Cause

In Java and Go, a read [took its turn](../handlers-take-turns.md) only once for each page, and Java's `publishAsync` took none.

Taking a turn at each event was not enough in Java. A handler queues only once it has used 1 ms of CPU, so all 512 began their first event together.

In Python, the renewal's answer was behind those of the reads. gRPC's thread needs the interpreter's lock for each, and gets it from a busy handler only every 5 ms.

## Fix

Reads take a turn at each event, and in Java always before the first. Python [holds its handlers back while a renewal is late](busy-python-consumer-loses-its-shares.md).
Go kept its leases for 105 s without the change, since it let its handlers begin ever more slowly. It has the change because their number kept growing.

## Cost

Go reads the clock for each event. With events of 10 bytes, the reading process's CPU, which included the server's, went from 445–567 ns an event to 504–574, in eight alternate runs of each.
With 200 bytes and 10 KB, the difference was within the noise.

## Test

`HandlersThatReadCostNoLease` in clients/conformance, which Java and Python failed.

## The second cause in Java

After that fix the rule still failed for Java in one run of three, and in five of six when six ran together on four busy cores.

The first guess was that the lanes let too many handlers through. A count showed at most five that could run, and none at all during the seconds in which the lease was lost.
The loop itself was busy. Up to 1,024 reads could begin at once, each takes about six steps in the loop's queue, and a renewal waited for them all at each of its own steps. It was answered after 3.3 s.

| When the next read begins | The slowest early renewal, in each of six runs |
| --- | --- |
| At once | Over 3 s in most, so that the session was lost |
| After a posted step | 0.4 to 2.2 s. Netty runs 64 steps before it looks at its sockets |
| After a timer of no length, which waits for a look at the sockets. **Chosen** | 0.2 to 0.8 s, and all six passed |

This needs no limit that depends on the distance or the processor. Short reads a second, in three alternate runs on four busy cores, were 508–609 before and 447–718 after with one thread, 3,296–3,796 and 3,150–3,686 with 16, and 3,840–5,153 and 4,019–4,657 with 512.
`TurnsTest.whatOneTurnPostsRunsBeforeTheNextBegins` has the rule without a race, and the conformance rule binds Java again.
