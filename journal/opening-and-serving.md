# Opening data and serving it are two questions

## The problem

One number, `version.Oldest`, said both which folders a program opens and beside which programs it runs. It was one less than the newest version.
A build with only `Newest = 5` changed therefore refused every folder labelled v1 or v3. It also refused its own: a node labels an empty folder v3, since it knows
nothing yet, and would not have started on it a second time. The simulation had met that, and was changed so that it did not.

Keeping `Oldest` at 3 had its own price. Six known losses and wrong answers, and several stalls, happened only while this code ran a cluster at version 3, and some
twenty checks outside the state machine existed only for that time.

No fixture held data of versions 3 or 4 either, so nothing would have shown that it had stopped opening.

## Options

| Option | Why not, or why |
| --- | --- |
| Refuse old folders, and have operators go through every release | Backups, archives and positions are never all rewritten, so their readers must stay anyway. A stopped cluster of the first release would need three programs that nobody builds any more |
| Convert a folder as it is opened | A node cannot do that alone. Only an election says which end of the log is committed, and set 0's unsealed events lie there. Replay under newer rules would also give other verdicts, and so refute sound runs |
| Relabel an old folder v4 at once | A label is what a node tells its peers. One node that was started too soon would have raised a running cluster of 038032ff, and stopped its nodes of b4c77bc, with no command |
| Keep serving at version 3 | It keeps the checks and the bugs |
| **Open anything, speak nothing below version 4, and commit 4 before serving** | Chosen |

Only the last was built.

## How it works

A node now has two numbers. `Known` is what its label or its peers say that the log has reached, and is all that it tells others. `Current` is the greater of that and
`Oldest`, and decides what it speaks. So every check of the form "at least version 4" became true, and went.

- **The handshake** passes if both would speak the same: either the known version is one that both support, or both have the same oldest version. A node of 038032ff with an
  empty disk also says 3, and so does each of its gateways as it starts. They learn 4 from the same handshake, so the rule must come after that learning.
- **The raise** needed no new mechanism. A leader already committed any version that it knew of and its state lacked.
- **Serving waits in three places.** The leader does not tell the doors that it leads, its controller gets no view of the state, and no server answers a read, not even a stale one. Status and
  a vouch still work, since a cluster that cannot elect needs them.
- **A new or restored cluster has the newest version in its first snapshot.** Before, its log began under the rules of version 1, and was raised by the first leader.
- **The rules of apply stay,** since old logs are replayed. Their 44 conditions compared the version with a bare number, and now name one of 27 rules in `state/since.go`.

We did not follow Pebble in holding version 5 back until a snapshot has left the old rules behind. It would let a later release delete those rules only if it also refused older folders, and we
promise to open them.

## What we had wrong

- We expected the change to break only tests that had "upgrade" in their names. But the whole test rig of `replica` had been running at version 3, the default of an empty tracker, unless a test asked for more.
  Five tests turned out to depend on that, and most had never run at the released version. The rig now begins at the newest, and a test that wants an old log says so.
- A planted bug that ignores a repeat's cursor lay in the path for version 3, which the simulation's clusters no longer took. It now lies in the fingerprint.
- The first fixtures had a group that seemed to lose its position in the upgrade. The program that made them had created the group before a trim, and had stopped at the error. It now checks that the group has caught up.

## What was shown

- `TestTheDataOfEveryReleaseOpensWhole` opens six killed clusters of the four releases. It reads every event by stream, by feed and from the old positions, and checks tokens, cursors, keys, pools and rules. It does so at version 4,
  at 5, and after new snapshots and a power cut. Other tests restore three backup files and two repositories, and start servers that were only founded.
- Two expected failures, `accept-loss` giving up bundles and `Settle` denying a save, passed unchanged once the new program committed version 4 by itself. The others need a mixed cluster that can no longer form.
- `TestRollingUpgrade` now starts from 038032ff, with an archive, and with a writer and two readers of that release attached. At each mix of releases it runs most commands, has each set archive a run, and compares the
  servers' states byte for byte. In its first run, of 1.7 million events on a busy machine, no lease was lost and the longest wait of an append was 60 ms.
- The audit now rolls a cluster of 038032ff too, in a random order, and kills each node three times as it opens its folder. That release's workers, consumer and reader ran on through the upgrade, `upgrade finish` and
  the faults after it. In one run of 1.4 million events no check failed, and the steady workers kept their leases.

## What remains

- What an earlier release has already dropped stays dropped. If b4c77bc sealed a window while a node was away, that node's bundles still have no verdicts.
- A node that was started too soon on this release keeps the label v3, so b4c77bc would open its folder again. It should go to 038032ff instead, as the manual says.
- The Go client no longer works around version 3's single place in a queue, so it needs a cluster of version 4. The Python and TypeScript clients still use spare sessions.

## Version 7

Raising `version.Oldest` to 6 showed a trap: the leader raised older data to the constant 5, and then waited for ever to be at 6. It now raises it to the program's oldest version, whatever that is.

Nearly all checks for versions 5 and 6 outside `state` then went. No older node can connect, and a leader shows nobody a state that is older. Two kinds stay. The first epoch waits for a state that
can hold one. The clients refuse subjects for a cluster below version 5, which would drop them in silence.

A recovery used to finish the upgrade, since version 5 let readers and producers pass it unaware. Version 7 adds no rule that a recovery needs, so it now raises the version no further than any start does, and the three refusals of
a vouch beside two releases went. A vouch was tried with servers of 0.6.0 and 0.7.0 in both roles, and all three went on.
