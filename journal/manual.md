# A manual that a newcomer can follow

## Problem

The changelog had grown to 10,400 words, and named releases by their commits. Four fifths of it were about earlier releases.
Someone on 0.1.0 had to combine four lists of upgrade steps, some of which later ones had made wrong: one said to give a feed
`--block-split`, which is now refused. The runbook's two most urgent sections had gained a sentence with each fix, and no longer
said what to do first. Many pages had been shortened by clipping their sentences, which made them harder to read.

## The changelog

| Option | Why or why not |
| --- | --- |
| Keep a section for each release, and shorten each | The reader must still merge the steps, and skip the obsolete ones |
| Delete all that concerns earlier releases | Their data still opens, so their upgrade steps still hold. Their users also need to know what they may have lost |
| **Three pages: this release, one procedure from older releases, and one advisory** | Chosen. They had 1,500, 1,900 and 1,600 words when written, and most readers need only the first |

The old account of losses was ordered by bug. An operator does not know which bug has struck, but does know what was done to the
cluster. So [the advisory](../docs/releases/advisory.md) has a row for each action, such as a vouch or the use of an archive, and gives the
last release that was affected. We did not establish the first affected release of each bug, so it says to assume all earlier ones.
The lists of fixed stalls, and of what the fixes cost, went. [The files of the bugs](bugs) have the details.

## What running the steps showed

We followed the runbook on a secured cluster of real processes, and ran the other pages' commands against `driftproof dev`.

| The manual said | What happened | Now |
| --- | --- | --- |
| After a vouch, run `status --wait`, which takes about 12 s | It gave up after its default 10 s. With a server gone for good it can never succeed, since the cluster stays degraded | Run `status`, and replace the server |
| `set accept-loss --accept-risk` is refused if it would give up more than was listed | It goes ahead if this leader has listed nothing, as long as every node answers | The step says so |
| Try subjects on `scans/4` | The worker's guide then could not create its pool `scans` | Other names |
| Run `leader prefer` straight after `init` | It needs a running cluster with a server in that zone | A later step |

Tests already run the commands of several pages, and check every link. None of these four was in a passage that a test runs.
