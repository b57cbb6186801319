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

## Shortening it by structure

By release 0.7.0 the README and the docs had 56,968 words, without the pages on older releases. The aim was 35,000, with no loss of a reason, limit, format, method or upgrade step.
**That aim was missed.** They now have 47,952 words, as `wc -w` counts, and the next cut would be such a loss.

| Option | Result |
| --- | --- |
| Trim sentences | Tried before. It gained almost nothing, and the pages read worse |
| **Say once what several pages said** | The four clients share one page. A recovery and a restore share their options and their effects on readers. A feature's terms are defined on its own page, and not in the glossary too |
| **Leave out what `--help`, a doc comment, the `.proto` or a metric's help explains** | It took most from the pages on metrics, backups, the command line and inboxes |
| **Leave out refusals that name their own remedy** | One rule replaces the eight refusals of `set accept-loss`. The same goes for the cases in which a block stops, a restore asks for `--above`, or `found` refuses |
| **Link to the journal for mechanisms that nobody operates** | It took a third of the architecture, and most of what went from the page on storage |
| Move driftlab's page beside its code, or the reasons for the assumptions into the journal | Not done. It would lower the count by about 3,800, and leave as much to read |
| Drop the limits that few will meet, such as a door's buffers or the thresholds of balancing | Not done, since each is a limit |

The four in bold were applied together, so only the pages' counts are known. About 60 words were moved and not cut: two upgrade steps, to the changelog and the page on older releases.
The new steps for a leaked key and the map of the folders outside `internal/` added about 300.

| Page | Before | After | What bounds it |
| --- | --- | --- | --- |
| README | 915 | 881 | Its first screen, a worker, the limits and the figures |
| concepts | 1,308 | 629 | The terms that several pages need |
| writing-a-worker | 1,460 | 1,343 | The whole program, its five rules, and the conditions of a takeover |
| inboxes | 2,201 | 1,726 | Code in three languages, the rules that keep a replay from losing events, and the format of a snapshot's cursor |
| consumer-groups | 1,278 | 1,050 | The limits of skips and resizes, and the steps that change a feed's shares |
| partitioned-sources | 987 | 820 | Two programs, and the cases in which a partition stops |
| migrating, pools, subjects, export, fencing-your-database | 2,951 | 2,763 | Each is one method, or one list of limits, that stands nowhere else |
| backup | 3,140 | 1,906 | The steps of a restore, and the room that each command needs |
| storage | 2,905 | 2,108 | Limits of disk space, the bucket's rights, and the steps of a move |
| runbook | 2,939 | 2,901 | One entry for each alert, which a test demands, and seven procedures. It gained the one for a leaked key |
| deploying | 2,166 | 1,869 | Steps, which tests run |
| security | 2,065 | 1,764 | What each key and certificate reaches, and where that ends |
| recovery | 1,826 | 1,884 | It took over a restore's options and effects on readers. Each row is a case that needs another action |
| monitoring | 1,947 | 1,205 | The name of every metric, which a test demands, and an example for each language |
| zones, erasure | 1,745 | 1,432 | Layouts, costs, and what an erasure does not reach |
| guarantees | 3,543 | 3,308 | Nearly half is the table of assumptions, each with its reason and its trial. The rest is the promises and their arithmetic |
| http-api | 2,677 | 2,486 | It is the protocol: sixteen rules, the errors and the format of a bulletin |
| client | 2,103 | 1,760 | It took over what the other three pages repeated |
| java, python, typescript | 3,034 | 2,047 | Mostly code that tests run, and each runtime's traps |
| cli | 1,423 | 974 | Exit codes, variables and formats of output |
| limits | 1,396 | 1,351 | Every row is a limit |
| performance, comparison, known-issues | 4,705 | 5,149 | Figures with their methods, and a row for each open fault. They were not rewritten for length |
| architecture | 4,510 | 3,110 | The map of the packages and the table of formats are half of it |
| driftlab | 3,744 | 3,486 | The only whole description of scenario files and reports, and the method behind the figures |
| **All** | 56,968 | 47,952 | |

A script listed each old sentence of which under 62% of the words stood together anywhere in the new manual, about 550 in all. We read that list, and looked for each fact
in the help, the comments, the error messages and the journal. That put about ten facts back, such as that a backup in one file holds no trimmed event. A second script paired similar sentences
of different pages, and found little but the clients' parallel examples. The guess that over a third of the manual could go was wrong: it was a sixth.

Two internal settings now stand only in the code. A door counts as slow after 3 s with no bundle stored, 1.2 s if the set's nodes do not answer its probes, or 0.3 s while other doors succeed.
The Java client tries UDP again after a second, and then down to once in two minutes.

### Terms

| | Before | After |
| --- | --- | --- |
| Defined in the glossary | 88 | 28 |
| Of those, needed to write a worker | 48 | 15 |
| Defined anywhere in the manual, in bold or in the architecture's table | 140 | 55 |

Thirteen of the glossary's terms went to their features' pages. Most of the others are the field's own words, such as *leader*, *batch* and *grant*, which are still used but need no definition.
*Founder*, *screening*, *lineage* and *incarnation* are gone, and *settle* is only the name of a call. The manual says *force a recovery* and *bootstrap* beside the commands `vouch` and `found`,
and *mark* means only the name of the history that a client has seen. *Door*, *witness* and *record* stay, since flags and metrics have them. The code still uses *mark* in other senses.

### Running the pages

Tests had run some blocks of nine pages, and none of the manual's Go code.

| Test | What it does |
| --- | --- |
| `TestTheManualsCommandsRun` | Runs each page's `driftproof` lines against a cluster of its own |
| `TestTheManualNamesOnlyCommandsAndFlagsThatExist` | Checks the commands in the running text too, and in the changelog |
| Package `testing/manual` | Holds each block of Go word for word, runs it, and fails if a page differs |
| `TestTheGuidesPythonAndTypeScript`, `TestJavaManualRecordsWaits`, `TestTheGuidesPublishWithCurl` | Run the other pages' code as it stands |

They found two faults: Python's example for waits never connected its client, and the page on security limited a key that it had just revoked.

Some blocks are still not run as they stand. Those that change members, sets or certificates name other hosts, and older tests take the same steps with local addresses. The lines that install
software, and those of systemd, driftlab and `driftproof-export`, are not read from their pages. The examples for OpenTelemetry run against a stand-in.
