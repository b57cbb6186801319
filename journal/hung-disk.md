# One hung disk

## The problem

A callee sends a pulse every 250 ms, and its caller waits as long as pulses come. They came from a timer, so they showed that the process lived, and not that the call moved.
A node whose disk hung just after it had sorted a run still offered that run. Both peers began to fetch it, and waited for good. Nothing more was sealed, and after 24 windows the set took no appends.

Every other call had the same fault: copies of bundles and snapshots, reads, feed pages, retention sweeps, digests and backups.

## Options

| Option | Why or why not |
| --- | --- |
| The fetcher gives up after 5 s without a piece | It cures the one case. But a piece can take longer on a thin link, the planner would soon ask the same node again, and other calls send nothing for minutes when they are well |
| Each kind of call reports its own progress | Every loop of every call would need it, and so would each new one |
| A time limit on each call | No limit suits both a read and the digest of a week's history |
| **The node watches its own disk, and stops vouching for calls while that hangs** | Chosen. One place covers every call |

`disk.Watch` counts the calls to the disk that are open, for two atomic additions each. Once one has been open for 3 s, the node:

- sends no pulses, so a caller that gets no frame gives up after its usual 2 s, or 0.5 s if it has another node to ask;
- refuses to list its runs, so its peers plan as if it were down, which is a case that they already handle;
- says so in the status and in `/readyz`;
- if it is a server, asks its peers first for new reads.

It refuses nothing else. When every disk stalls on a sync, reads from memory still succeed. A copy of a blob also falls silent once its own read has taken 3 s, since snapshots do not go through the storage node's files.

## What is left

- A disk that answers each call within 3 s is never called hung, however slow it is beside its peers.
- A read that a server has begun on its own disk cannot be called back, so [the door asks another server](bugs/read-on-a-hung-disk-is-never-given-up.md).
- A long job is cut off, and begins again, if a call to the disk takes [twice as long as any before](bugs/long-job-begins-again-at-each-stall.md), or over two minutes.
