# A made-up past

## The problem

Every scenario began with an empty cluster, and archived to a folder that answers at once. At Harborline's rate a run goes to
the archive every 32 s, so a year leaves nearly a million of them, and a petabyte. No test can write that. A redesign of the archive
needs a test that shows what age costs, and that fails when it no longer matches the product.

## What was built

- `lab/bucket` is a mock of S3 with a delay and a speed. The repository's other mocks are inside the tests of single packages, and each plays one fault.
- `lab/past` writes the true number of runs, with 64 events in each. `layout.go` has all that it knows of the layout.
- The reader `subject` looks up parcels on an open loop, and checks each answer against a formula.
- `scenarios/a-year-old.toml` has the bounds, and `scenarios/ci/past.toml` is a small run for the tests.

## Options for the replicated state

| Option | Outcome |
| --- | --- |
| A function in the product that sets the state's fields | A prototype did this. It puts test code in the product, and skips the rules of apply |
| Apply every run's entries | Not built. It needs renewals, cuts and seals for each of a million runs |
| Apply all the ticks, then one bundle of heads, and load the result as a backup | Chosen. It uses only what the product exports. With the runs, a year (975,796) takes 32 s to make in memory |

Hard links would save two thirds of the disk, but a node reuses the files that it drops, and would then write into the others' indexes.

`TestAMadeUpPastIsLaidOutAsARealOne` has a real server archive six small runs, and makes up a past for the same traffic. It compares the
number, names, windows and format of the objects, and the files that are named after them. It failed when the made-up runs were given
another level. The reader reported violations when one stream's scans were moved by one run.

## A day of age

These are single runs of `a-year-old.toml`, with `past` and `retention` at 24 hours, which gives 2,673 runs. They had four cores
of a busy machine, so the load was cut to 2,000 events/s from 60 workers on 3,000 shards. No run of a new cluster was made beside them, so the
appends' waits compare only with each other. No promise was broken.

| Lookups a second | Answered | A lookup's p50 | Its p99 | The appends' p99 | A wiped server is whole after |
| --- | --- | --- | --- | --- | --- |
| 1 | 102 | 0.32 s | 0.72 s | 34 ms | 24 s |
| 100, as in the file | 1,033 of about 9,000 | 60 s | 109 s | 133 ms | 34 s |

The second row counts the lookups that were given up with the time that they had reached. An earlier run of it had an appends' p99 of 204 ms, and
the leader handed over because it was slow.

One try at 30 days (80,202 runs) was stopped unfinished. The servers took about 45 s to listen, the lab took 30 s to wipe a folder,
and the read-back had not ended after 40 s. The causes were not looked into. The lab now waits up to half an hour for a cluster with a past to start. No cluster of a year was started.

## Wrong guesses

- The report's `rebuild` seemed to fit. It gave 0.6 s at a day, since a wiped server votes long before it has its indexes. With a past it now
  waits until the server reports no problem, which gave 24 s.
- A lookup's time seemed to be enough. It does not show that most lookups had no answer to check, so the report has `subjects_checked`.

## What it does not show

- **Size.** A real run has 16 million events and 15 MB of index. The cost of bytes, and of false hits in filters, is left out.
- **The fleet's own past.** The pool's streams start empty, so no reader times the first event of an old stream.
- **The newest hour.** It is on the disks as merged runs, where a real cluster would still have some windows unmerged.
- **Storage sets, and changes of holder.** The past is on the servers, under one token for each stream.
- **A real store.** The mock's delays are assumptions, and it never fails.
