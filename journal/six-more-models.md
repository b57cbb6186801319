# Models of the record, late halts, vouches and deletion

Several fixes to the log's writes, to recovery and to deletion had landed with tests, but with no change to a model. Each of those rules now has one, with a rejected
rule that fails. The models were written after the code, and found no new fault in it.

| Model | It checks that | Safe in | Rejected rules that fail |
| --- | --- | --- | --- |
| `record.pml` | A server notices that its log lacks an acknowledged entry, never takes a power cut for that, and acknowledges only the synced part of a split write | 93,920 states | 8 |
| `inquiry.pml` | A gateway or an unlisted node is heard [before the inquiry ends](bugs/inquiry-ends-before-dead-links-time-out.md), at any drift within the bound | 28,949 states | 2 |
| `fork.pml` | A read with no mark resumes only where both histories agree, even if the halt had to guess | 30,981 states | 3 |
| `vouch.pml` | A vouch needs a majority of the latest members that its server can know of | 23,426 states | 4 |
| `sweep.pml` | A sweep that outlasts a change of the rules trims only by its stream's present limit | 21,652 states | 5 |
| `stray.pml` | Neither `archive forget` nor an erasure gives up the last copy in an object whose commit was lost | 1,093 states | 4 |

`archive.pml` also lets a deletion fail now, and has a rejected rule by which that counts as done.

We wrote small models, and did not extend `unsure.pml` or `epoch.pml`. Those already have millions of states, and each new variable would have multiplied them.

## What they leave out

- `record.pml` has one server and no terms, so no entry is replaced during a split write. The data folder goes back only once.
- `inquiry.pml` allows 0.2 s for a new connection. With much longer handshakes an unlisted node can still be too late.
- `vouch.pml` takes it that a record knows of a commit in the term that set its members. One whose copy of the witness is missing does not.
- `stray.pml` has no damaged stray object.
- A write that stays in the log's last segment, and the stamp of a client's trim, have only tests.

## The time of the check

Compiling with `-O2` took half of the time of `models/check.sh`, and clearing a large hash table a tenth. Most searches end within a second, so each now runs unoptimized first, and is
built again only if it takes over 2 s. The verdicts and the bounds are the same.

On a busy machine, the 167 checks took 850 s of CPU before that change, and 680 s after it. The 133 earlier ones were about 790 s of the 850.
