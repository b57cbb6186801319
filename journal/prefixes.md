# One meaning for prefixes

## Problem

In release 3835a9c a prefix matched any name that started with it, and only `key create` added a slash. So `retention set scans --prefix` deleted `scans-hr/0`, and a group for `scans`
lent it to the group's consumers. Keys also reached past their prefixes in three ways: `/metrics` named every pool, a key for `scans/block/` could append to `scans/2` through its block,
and a group with no prefix lent the whole cluster to any key that could join it.

## The meaning

These were reasoned, and only the last was built.

| Option | Why not |
| --- | --- |
| Each command adds a slash | The APIs would still differ from the commands, and the documented feed of `dock-9` would miss the stream `dock-9` |
| Refuse a prefix that ends in a letter or digit | It breaks that feed too, and every command that was right |
| Every prefix ends at a slash | The documented feed of `dock-` would match nothing |
| A flag beside each prefix for the old meaning | A new field in five messages and three clients, and in each list |
| **A prefix that ends in a letter or digit is a whole name, and a last `*` gives the old meaning** | Chosen. Every documented example keeps its result, and clients need no change |

The price is that a new feed of `dock` no longer finds `dock-1`, and says nothing. A rule that matches nothing warns, and names the form with `*`.

## What the release stored

Narrowing stored prefixes looked safe, and is not. With a rule of a year for `scans` and one of a day for everything, narrowing deletes a year of `scans-hr/`. Narrowing a group or a position skips events in silence.
So everything stored keeps its reach, and is rewritten as `scans*` as it enters the state, from a log entry or a snapshot of version 2. The rest of the code has one meaning and no check of the version,
and an operator can see in the lists which prefixes are wide. A feed's position has a hash of its prefix, so a feed that resumes from an old one is recognised, and goes on as `scans*`.

Rules for `scans` and `scans*` share one place. Otherwise a program that removes its rule for `scans` would leave the inherited one deleting. Replacing the wide rule by the narrow one is refused if the
other streams would then fall to a rule that deletes sooner.

### A stored rule still deleted `scans-hr/`

Keeping a rule's reach kept the fault for everyone who already had it, until they read the changelog. Nothing in the state tells whether `scans` was meant for `scans-hr/`.

| Option | Why not |
| --- | --- |
| Keep the reach | It goes on deleting `scans-hr/` |
| Narrow it | It hands `scans-hr/` to a wider rule that may be shorter |
| Refuse to start until the operator has chosen | The command that chooses needs a running cluster |
| Stop the whole rule until then | The disks fill with `scans/`, about which there is no doubt |
| **Where the two readings differ, delete only what both would** | Chosen |

Such a rule is marked as ambiguous, which the lists show. For `scans-hr/0` each limit is the longer of the rule's and the next rule's, and with no next rule there is none. Setting the rule again, as `scans` or as `scans*`, ends that.
The price is that a rule for `dock` which was meant for `dock-1` stops deleting until then. That costs disk space, which can be had back.

## Groups with no prefix

Refusing to create one would not have closed the existing ones, and would have broken clusters that have no keys. Such a group now lends nothing, and `*` lends everything on purpose.
The two read the same streams, so a group can change between them and keep its positions.

## Metrics

The documented key for Prometheus had the prefix `none/`, so that it could read no stream. Filtering by prefix alone would have blinded its alerts on pools, and the only cure would have been a key that reads everything.
Summing the hidden pools into one series would have leaked their sizes and mixed paused pools with active ones. So there is a role `monitor`, and an alert that fires while a scrape's key hides pools.
The role's number is -1, since roles are compared by number and the released ones are fixed.
