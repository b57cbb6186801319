# Local work never waits for the archive

An independent test found four things that waited for an archive that was down, though all that they needed was on the nodes' disks: a new server's vote, the replacement of a dead node, the space of a trim, and a read from a recent time.
An archive fails in two ways. One that refuses costs a few seconds for each read, and one that is silent costs a minute. The first fixes handled only the refusals, since the trials had those.

## A new node

It takes old archived runs by name from its ledger, if the archive lists a second copy of their indexes. Without a listing it had a hole at the start of the log.

| Option | Result |
| --- | --- |
| Count what only the archive can give as copied | Not built. A peer may have the only sound index of an object, or a whole run whose object is lost, and the new node would count as a copy without either |
| Copy from the peers while the listing fails | It passed the trials, whose peers had every index. But a peer that has evicted an index has nothing to give, and a large archive's indexes are mostly evicted. A silent store also fails no listing for minutes |
| The same, and take the name alone where every peer that answers has only that | Chosen. A peer evicts an index only once the archive has it twice, which is what the listing would have shown |

A task of its own does this, since the archiver's round may hang. It asks each peer about each run that the node lacks, and records 4,096 at a time. It was not timed at a year's size.
A node that came back with old bundles took no name, since it would drop them for the run, and they may be its last copy. At first that held for every node with a bundle of a sealed window.
A new node has those as soon as appends go on, so one run of the test hung. The test now appends throughout. Exempting a node that began empty until it had caught up
[lost a last copy](bugs/node-that-began-empty-drops-the-last-copy-while-the-archive-is-away.md), so a node decided for each run, by the windows that its bundles name.
It now takes every name, and [keeps the bundles until it has read the object](bugs/lagging-server-drops-the-last-copy-with-its-log.md).

The node still is not complete until it has opened the objects, so no node that answers is dropped on its word.

## Rounds of upkeep

Taking the local runs first is not enough, since the next trim waits for the round's end, and a silent store holds a round for a minute. Stopping at the first failure would let one object that always fails hide all later ones.
So before its first step in the archive, a round gives that 6 s to answer one small request. It also gives up once failed reads have taken 5 s. A separate job for the archived runs would wait for nothing, but needs a new message, and the jobs are to be rebuilt.

## A search for a time

| Option | Result |
| --- | --- |
| Go back from the end in growing steps | Not built. A step can overshoot into the archive, and an old time would take twice the probes |
| Go on after a probe that fails | Kept, for a lost object. Each such probe still waits for a silent store. It also cannot pass a stream's last archived event, so it fails for a stream that has been quiet since before the time |
| Look just after the archived runs | Chosen. The state bounds how far labels go back, so an early event of any stream shows that all before it in the log are early |

A read looks at its stream's first event after the archived runs, and then at 16 KiB of the other streams'. If the time is so close to the archive's end that none of those is earlier, it still needs the archive.

## What still waits

- [A recovery](bugs/recovery-takes-no-appends-while-the-archive-is-down.md), since a rewritten object may be the only record of a trim that the log has lost. That is not local work, and going on without it could use numbers whose events are gone.
- With a silent store, `set replace` ends only once the new node's first read of an object has timed out. The node counts toward the majority before that.
- The searches for a repeated part of a snapshot and for a stream's end at a fork bisect the whole stream. They were only read, and not changed.
