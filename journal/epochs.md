# Epochs

## The problem

A vouch lets the cluster go on from a log that may have lost its end. Indexes, shard ids, key ids, sequence numbers and
tokens are then used again, and nothing named the new history. So each part guessed. At 038032ff there were nine such
guesses: a leap of terms, a leap of tokens, lineage marks, digest chains, `set.contradicts`, the doors' test for a rollback,
`barIfAhead`, key bindings and erase marks. 46 of the 358 bug files mention a vouch, and 15 open cases came from it. Three
were new, and each lost or leaked something in silence: a removed retention rule came back and deleted new events, a revoked
key worked again, and `read --follow` skipped confirmed events.

All the guesses came from one wish: that a vouch which happens to lose nothing should cost nothing. The cluster cannot know
whether it has lost something, or it would need no vouch. So that wish was given up. Every recovery is treated like a restore.

## The rule

Within an epoch the log never goes back. An epoch has a random id and a fork, which is the last index that it keeps of its
parent. What refers to the log names its epoch, and `epoch.Chain.Keeps` is the one check. This entry is about the servers
and the state. Storage and readers have their own.

## Who begins the epoch

| Option | For | Against |
| --- | --- | --- |
| One `recover` command that fences a majority of the servers and of each set, and writes a new snapshot everywhere | It is offline, so it is easy to reason about | It is a second consensus protocol, with its own crashes and repeats. It needs the storage sets before the servers can even answer `status`. It breaks every runbook and script that has `member vouch` |
| The vouched server draws the epoch, and its log's end is the fork | It needs no change to elections | Two vouches give two epochs, and one must give way. A server with a fresher log that returns before any election is shut out, so its commits are lost for no reason |
| **A vouch only marks its server. The leader that a marked vote elects begins the epoch** | Raft's own election picks the freshest log of a majority. The operator's steps are as before | The mark must spread to whoever relies on a marked server |

The chosen rules are at the top of `consensus/history.go`, which has about 260 lines. They replace the leap of terms, which
depended on the wall clock to order two vouches. No clock orders epochs.

## Wrong turns

**An epoch that counts only once it is committed.** That is how Raft treats members, and it would let a half-begun epoch
vanish by itself. But the common case defeats it: a snapshot in term 3, a lost history in term 4, and a vouch whose leader is
also in term 4. A server of the lost history then acknowledges the new leader's entries, because it has others with the same
index and term. And a server that holds the new epoch's first entry, without knowing that it is committed, would vote for the
lost history's longer log. So a server enters an epoch as soon as it hears of it. A leader that has
entered an epoch and lacks its first entry begins another.

**Never going back.** A leader that began an epoch and was cut off at once then stayed out until its folder was emptied. We took that for a rare price, and
the simulation paid it in one of 80 runs of seed 90. Such a server [now leaves the epoch](bugs/server-stays-in-an-epoch-that-never-committed.md), marked as by a new vouch.

**Spreading the mark to everyone who hears it.** It is the simplest rule, and any vouch then leads to exactly one epoch. But a
server that was vouched for while it was cut off could return days later, to a cluster that never needed it, and end every
lease and revoke every key. So the mark goes only to a server that becomes sure on a marked one's report, or drops a damaged
entry on its word. A marked server that hears a leader becomes unsure again.

**Letting a server of a history that was given up empty itself.** It would save the operator a step. But a majority on old
images looks, to the one server with the true history, just as the true majority looks to a stale server. A woken leader of
the lost history also claims a majority. No node destroys on its own judgement, so such a server stays up and says what it holds.
It used to exit, which was worse: after a power cut the others must hear from every voter. Its refusal now counts as the report
of an empty disk.

**Comparing the fork's term too.** The model found that a fork can lie past an entry that the lost history had overwritten: the
vouched leader has entry 2 of term 2, while entry 2 of term 1 was committed in term 3. A first fix recorded the fork's term, and
the model broke that too, after 5.3 million states, with the case of figure 8 in Raft's paper. So the epoch alone cannot say
whether the last entries before the fork are the ones that a reader saw. The lineage stays as the second check
(`Machine.Keeps`), and a server that is sent a log which contradicts its commits still stops.

## The model

`models/epoch.pml` has three servers whose disks go back, with vouches and recoveries. It checks that one index of one epoch never
has two committed entries.

| Bounds | States | Result |
| --- | --- | --- |
| 2 terms, 2 entries, 3 losses | 8.7 million | Safe. Each of seven rejected rules is unsafe |
| The same, and a server leaves an epoch once | 63 million | Safe |
| 2 terms, 2 entries, 2 losses, and servers leave twice | 13 million | Safe. Each of three rejected ways of leaving is unsafe |
| 3 terms, 3 entries, 2 losses, before the model had leaving or admission by a leader | 30 million | Safe |

With only two losses, counting a server of another epoch as sound looked safe too. It takes three.

## The first epoch

A cluster's first leader at version 5 commits an epoch that ends nothing. It tells two foundings under one id apart, and shuts out
a disk of a history that an earlier release gave up. It could have been begun at an election like the others. But then two early
leaders could each begin one, and a failure of a minority would need an operator. So it is an ordinary entry, and servers take
it up only once they have applied it.

## Waiting out the leases

A lost session may have had a longer lease than any in the log that is kept, and a lease may be an hour.

| Option | Why not |
| --- | --- |
| Always wait an hour | Nobody would, so everyone would give a flag without thought |
| A setting of the cluster, with a short default | It refuses the leases of released programs. In the log, a change of it can be lost like any session. In the config, it goes back with an image of the machine |
| Cap the time that a worker may count from one renewal | A long lease is wanted precisely so that `Held()` outlasts an outage |
| Wait only for the shards that were held | A lost grant can be of any shard |
| **The longest lease that any session has had, also kept beside each server's record of the members** | Chosen. It is wrong only if the records go back too, and `--longest-lease` overrules it |

The longest lease is never forgotten, since a job that takes one may run only now and then. A tester once took a lease of an hour, and a later recovery
then waited for 66 minutes with no way out. So `reopen` lets the operator correct a wait that is under way.

The wait refuses to open sessions. That is one line, where holding back grants would have needed a queue for vacant shards. It counts from the
epoch's first entry, though the old leases stopped when the outage began. Counting the outage would save 11 s of a recovery that an
operator takes minutes to decide on, and would need the servers to agree on how long it was.

## Keys and rules

A restore refuses until it is told what to do with retention rules. A vouch could not, without breaking each script that has
the command. Dropping the rules deletes nothing, so that is the default. The caller's key is kept, since the operator would
otherwise be locked out of a running cluster. Options of several vouches [must agree](bugs/corrected-vouch-still-revives-keys-and-rules.md), so that a flag which is forgotten on the second
does not revoke the fleet's keys.

## Tokens

| Floor | Why not |
| --- | --- |
| The highest token plus 65,536, as released | A busy lock passes that in four minutes, and two vouches from one disk give the same tokens |
| The highest token plus 2^30 | The second fault stays, if the servers' records go back too |
| The time in microseconds, as in [a restore](token-floor.md) | This was built first. The audit then vouched on a server whose clock was 4 hours ahead, and restored an earlier backup, and tokens went down |
| **Halfway from the last restore's floor to the time** | Chosen |

Half the time still rises twice as fast as any shard is granted, so it orders two vouches. In a cluster that was never restored it
is 28 years below a restore's floor. A restore refuses when the clock is behind. A vouch instead adds 2^30 to the highest floor that any
server remembers, since the cluster is down meanwhile and the record covers what a refusal would ask about.

## A node that knows better

If every server goes back and loses its witness, only a storage node or a gateway can tell. The leader could then step down and
mark its disk as lost, but the other two would elect a leader, which would readmit it, and so on for ever. So the leader commits
`halt`. Every server that applies it becomes unsure, and stays so until a vouch. There is thus one way into a new epoch.

A vouch first raised its server to version 5 at once. A server that was vouched for while it was cut off, in the middle of an upgrade, then made the
healthy servers of the earlier release exit when it met them. Now only the epoch raises the version.

## What it costs an append

Each batch now carries a mark of the log. `harborline-shared` ran for 20 s with TLS, on 038032ff and on 1b51a72c in turn, with the same lab and client. No cost shows
above the noise, which follows the steal time.

| Run | 038032ff: p99 ms | Servers, µs an event | Steal | 1b51a72c: p99 ms | Servers, µs an event | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 14.2 | 29.8 | 1.0% | 13.2 | 30.7 | 3.0% |
| 2 | 10.9 | 30.3 | 0.6% | 9.6 | 26.4 | 0.1% |
| 3 | 8.7 | 26.9 | 0.2% | 8.5 | 27.8 | 0.1% |

## One bad disk and a reboot

A server loses its disk but not its witness, with an entry that no other has, while the others reboot. The simulation once demanded
that the cluster recover from that unaided, and 67e61700 made its operator vouch. That cannot be taken back. Take the same three
folders and witnesses in two runs. In one, the entry was never committed. In the other, a second server had it, a client was told so,
and that server came up on an old image. No server can tell the runs apart, so going on unaided loses a confirmed event in the second,
while waiting lets the right disk be brought back. Beginning an epoch without an operator would make the loss visible, and still be a loss.
The simulation vouches only if the drives show that case, and then allows no loss.

A second reader called this a choice of safety, and no impossibility. The case arises because a leader sends an entry while it syncs it. A leader that synced
first should remove it, at the cost of two syncs in a row for each append. That was not built.

## A history that an earlier release gave up

Release b4c77bc did not even raise the term at a vouch. If a server has been away ever since such a vouch, and first returns on this
program, its log has the later terms, and a recovery copies it over the history that the others kept. The first epoch ends that for good, since
the folder can never enter it. But the time before `upgrade finish` remains, and three designs for it were given up.

| Design | Why not |
| --- | --- |
| Count a disk whose incarnation the freshest log has replaced as one that lost writes, and wait if most have | The incarnations are the same unless the machines rebooted before the vouch |
| Refuse a longer log whose last time label is earlier than one's own | It misses a shorter log with the same terms, and a clock that stepped back would shut out a sound server |
| Compare the bytes of the last committed entry before any election at version 3 | That entry is gone if the log begins at a later snapshot, which is the case that loses data |

In that last case the three folders are just what they would be if one server had lagged and another's disk had gone back, and then copying is
right. So the upgrade steps say to empty such a folder. This program cannot make one.

A second reader found that this argument holds only while the others are still at version 3. Once they have run this program, they have committed
version 4, and a snapshot of an earlier version cannot be the continuation of their log. A server now refuses such a snapshot, and its status says which
folder to empty. The argument also showed only that no server can choose rightly, and not that one must choose. So the very first start
[now waits for the operator](bugs/history-that-version-3-gave-up-returns.md) too.
