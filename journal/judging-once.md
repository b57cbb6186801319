# Judging a disk once, and a mark once

## The problem

About 90 of the bugs before release 0.6.0 were in recovery and restore, and each fix added a rule where its evidence happened to be read.
A start called `checkDisk`, `record.open`, `checkMembers`, `checkAcked` and `openIncarnations` in turn. Each changed the Core, and the next depended on what it had left there.
Two also wrote files between their tests. So no single place said what a combination of files means, and a test of one needed a cluster.

## What was built

No rule, file, message or model changed. Each question has one function.

| Question | Evidence | Function | Answers | Table test |
| --- | --- | --- | --- | --- |
| May this server trust its disk? | `consensus.evidence`: the log, the witness, the incarnations and the record | `judge`, which is pure | Trust it, wait as an unsure server, or refuse to start. Also what is known to be lost, and what becomes of the witness | `TestJudgingADisk`, 29 rows |
| Has the leader heard enough from other nodes? | `replica.heard` | `suffices`, which is pure | Go on, or wait | `TestWhenALeaderHasHeardEnough`, 10 rows |
| Has another node seen a commit that the log lacks? | Its mark | `Machine.Lacks`, as before | Halt, or not | As before |
| Is a client's mark of this history? | The mark, read by `epoch.MarkOfRequest` | `LogView.Judge`, which is pure | Kept, ahead, of an unknown epoch, forked at an index, or foreign | `TestAnotherLeadersLogIsSharedOnlyAsFarAsItWasCommitted` |

Reads and feeds switch on `Judge`. Trims and backups only ask whether a mark is kept, so they call its first test, `Keeps`.

## How we know that nothing changed

The old functions were kept beside `judge` for one run of a million random cases, drawn from small ranges so that indexes, terms and runs often collide.
The two agreed in every case on the refusal, and on the bytes of the witness and the file `unwitnessed`. Where the server starts, they also agreed on its trust and state.
Each of the twelve outcomes came at least 10,000 times. That test is not in the repository, since it needs the old code.

The inquiry and the marks had no such comparison. They rest on their packages' tests and on the simulation's 130 stories.
The planted bug `old-disk-votes` now patches `judge`, and both the unit tests and the stories catch it.

Three details had to be kept, though they look like accidents:

- The witness is changed even if the start is then refused. Opening the log may have written to it, and the count must not be reached by chance.
- That another machine has run as this server does not make the record count. Only the witness's doubt does.
- The first reason for a loss stays in the status, and later evidence only raises the floor.

## What was left, and why

The review expected 800 to 1,200 fewer lines. **There are about 170 more,** without the tests. The rules were scattered, but none was written twice, so gathering them deleted nothing.

| Proposal | Why not |
| --- | --- |
| One function for the files and the other nodes' marks | The files are judged once, before Raft starts, by every server. The marks come later, only to a leader, and need the applied state. One function would take two halves that are never known together |
| Judging the record of tokens and leases with the other files | It says nothing until a leader has applied its log. It then goes through `Lacks`, like a node's mark |
| Fewer files | Each outlives a different fault, as [witness-in-the-record](witness-in-the-record.md) shows. Dropping one changes a promise |
| One function for the four ways in which an unsure server becomes sure | They are steps of protocols, which the Spin models follow, and already end in one `trust.begin` |
| A mark on every request that names a number | Programs of 0.6.0 send none, so the rules for unmarked reads and trims would stay beside the new one |
| One rule for unmarked reads and trims | A trim's is a rule of apply, and decides digests. A read's searches the stream's events, which apply cannot do |
| Judging a publish's epoch in `Judge` | It names an epoch in 32 bits and no index, and only asks for equality |

Add no more evidence. Whole machines that all go back are [an assumption](assumptions.md).
