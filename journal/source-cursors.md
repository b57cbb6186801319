# A source's cursor names its last item

## The problem

Both source examples saved a bare number. Seven trials broke them:

| Trial | What happened |
| --- | --- |
| JetStream loses its unsynced tail, and 8 more scans come | 5 were skipped, with no error |
| The stream, or the topic, is created again | 5 of 8 were skipped, with no error |
| The topic is compacted while no worker runs | scans were skipped, with no error |
| Retention deletes a segment that ends in a commit marker | the partition stopped for good, though nothing was lost |
| A worker cannot reach Kafka | it kept its blocks, since franz-go retries for ever |
| NATS falls silent, and the worker gets SIGTERM | it kept its block, stuck in the ordered consumer's reset |

## Options

| The cursor also has | Created again | Lost tail | Why not alone |
| --- | --- | --- | --- |
| The source's id | seen | not seen | A power loss keeps the id |
| Kafka's leader epoch | not always, since epochs start again | seen | JetStream has none |
| A checksum of the last item | seen | seen | Retention drops that item from any idle partition |
| **The id and the checksum** | seen | seen | |

With `SourceInfo.Copies`, the item outranks the id, so a stream that was restored or mirrored with its numbers and times goes on.
Without it a different id is refused, since [a writer may repeat an item exactly](bugs/recreated-source-is-read-from-the-old-cursor.md).
The price is one item read again for each grant, one FNV hash for each item, and 34 more bytes in a cursor.
One case is left: numbers are reused under the same id, and the source then drops exactly the items up to the cursor before any worker looks.
[No check can see that](bugs/refused-source-is-resumed-in-silence.md). What a worker has seen is noted in the cursor.
That case is [now refused](bugs/source-that-reuses-numbers-and-drops-them-is-resumed.md), unless a worker saw the item go.

The cursor stays text and starts with the same count as before. So a released cursor is simply one with no checksums, and it gains them at the next grant,
even on an idle partition. An operator can type one.

## Gaps in Kafka

With `read_committed`, an aborted transaction and compaction leave the same gap. Refusing topics whose `cleanup.policy` is `compact` needs one more
permission, and misses a policy that was changed and changed back. So the example reads each gap again with `read_uncommitted`: aborted records are there,
and compacted ones are not. It costs a second connection for each fetch that has gaps.
Markers move the cursor too, which cures the stopped partition. The library can thus demand numbers with no gap at all.

## Reconnecting

A check at the start of a grant is useless if the source's client resumes by number behind the handler's back, as JetStream's ordered consumer does.
The example now uses a plain consumer in memory, which ends with its server. The handler fails, and the next grant checks again.
A restart of NATS thus pauses a partition for up to 5 s, or 10 s in a cluster, where the consumer comes back empty. franz-go checks the leader epoch only once it has consumed a record, so the Kafka worker
compares the last item again whenever a record comes from a later epoch.

## What ends a refusal

Every sign that the source has gone back is noted in the cursor, even if an outdated server could explain it. A seek ends that refusal, and so does the
last stored item if the source shows it again. That is the same proof as any grant needs, and without it every deposed leader would cost a seek.
