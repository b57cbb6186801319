# The log's format: telling a torn write from damage

## Problem

After a power cut the last write may be on the disk in any subset of its sectors, over zeros or over a
recycled segment's old bytes. It was never acknowledged, so it may be dropped. Damaged data looks much
the same and must never be dropped: it may hold a vote or a committed entry. Consensus also has to know
*which* entries are gone, or it cannot take them from a peer while there is no leader.

## Options

| Option | Why not |
| --- | --- |
| A checksum for each record; the first bad one ends the log | Silently truncates at damage. |
| The same, but a good record further on means damage | Sectors land out of order, so a torn write can look damaged; damage in the last write always looks torn. Event bytes in a recycled segment can imitate a record. |
| Identities in a second file (as we recall Protocol-Aware Recovery) | A second write and sync for each commit, and the last write stays ambiguous. |
| **A checksum and the write's number in each sector; the term table twice in each write** | Chosen. Costs 32 bytes in 512 (6.3%), and at least 1 KiB a write. |

A disk writes a sector whole or not at all. So a torn write has *holes* (zeros, or good sectors of an
older write), and damage has *broken* sectors, even in the last write. Payloads never reach a trailer, so
no client can forge one.

The first plan was to replay appends and truncations in order. That fails when the lost write is the one that
replaced a suffix: the replaced entries come back, with good checksums. Carrying the whole term table (a few
bytes for each term in the kept log) removed the replay altogether. Recovery takes the last summary and looks
for the entries that it names. A missing segment, a flipped bit and a repair all became the same case.

## What cannot be known

- A last write that damage turned into *zeros* looks torn. Two things overrule that: the witness's mark, and
  a later torn write that names it as synced. With neither, the disk looks like one that was rolled back,
  which the rule for unsure servers covers. A lone server has nobody to ask, so it also [syncs a receipt](bugs/lone-server-drops-a-zeroed-log-tail.md).
- If both copies of the last header are broken, or the newest segment is gone, the entries have no identity.
  `State.Lost` says so, and is synced before anything can cover the signs. To notice a missing newest segment,
  the one before it ends in a write that says that the log goes on: one more sync for each segment.
- A broken sector just after the last write also sets `Lost`, though it may be free space.

## Smaller decisions

- **Open writes the last write again.** After a failed sync Linux marks the pages clean, so the next process
  reads data that is not on the disk, and a sync does nothing. `disk.Mem` models this; `TestAFailedSyncIsFinal` checks it.
- **Failed attempts use up a write number.** Otherwise the sectors of a write cut short by a full disk and those of
  its retry could add up to one "whole" write after a crash.
- **A sector also carries the checksum of its write's header.** The number alone was thought enough until the
  simulation had a disk forget a write and later mix it with the next one of that number (see `simulation.md`).
- **Segments double from 1 MiB to 64 MiB** and are written before use, which halved the sync time in the early
  experiments (`fallocate` alone did not). Up to 32 dropped ones are kept for reuse. If the next one is not ready, the
  write grows a new file instead of waiting. A segment with a broken sector is never reused.
- **Dropped segments are kept on a full disk.** Giving them up would put off the refusal of appends by 2 GiB, once, and
  history would then own that space. Kept, they are the one reserve that neither sealing nor another program can take. The
  log needs it: it grows by 256 MiB or more between snapshots, which is all of the server's own reserve. The price is that
  a trim's rewrite cannot borrow them.
- The index takes 16 bytes an entry, without pointers.

## Measured

`go test ./internal/wal -bench .`, one run on a shared machine (32-core EPYC, virtual disk):

| What | Result |
| --- | --- |
| Save of 4 entries of 300 B, synced | 0.11 ms |
| Save of 4 × 32 KiB | 0.15 ms (900 MB/s) |
| Save of 4 × 256 KiB | 0.48 ms (2,200 MB/s) |
| Open of 1.5 GiB in 4 KiB entries, all verified, from the page cache | 0.61 s |

Preparing segments is outside those times.
