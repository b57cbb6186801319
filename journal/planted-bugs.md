# Can the checks fail?

A check that has never failed shows nothing. So each patch in `scripts/bugs` plants one bug, and names the checks that must
catch it. The bug is built in through a Go overlay, and never touches the tree.

```sh
scripts/plant-bugs.sh                  # all; fails if a named check passes
scripts/plant-bugs.sh no-fence-check   # one
```

CI only sees that the patches still apply and compile. A dash means that the check was not tried, or does not run that code. The simulation in this table has since been [replaced](wider-search.md#the-simulation-of-the-pure-cores-is-gone). The bugs that need whole nodes are in [their own table](whole-node-simulation.md#planted-bugs).

| Bug | Unit or property test | Simulation | `driftlab`, with a scenario of `scenarios/ci` |
| --- | --- | --- | --- |
| `no-fence-check` | `state`: random histories | seeds (60), a story | `paused-holders`: promises 1 and 3 |
| `confirm-before-sync` | `consensus`: several | stories | - |
| `no-sync` | `wal`: several | seeds (237), stories | `bad-disks`: promises 1 to 3 |
| `retry-stored-twice` | `state`: random histories | seeds (295) | `half-broken`: the history cannot be read back and checked |
| `no-drift-margin` | `state`: random histories | seeds (1), a story | `bad-clocks`: promise 5 |
| `count-from-reply` | `holder`: its own test | seeds (1), a story | - |
| `service-wall-clock` | `replica`: its own test | - | `bad-clocks`: promise 5, healthy leases lost |
| `holder-wall-clock` | the client: its own test | - | not caught |
| `old-disk-votes` | `consensus`: several | seeds (27), stories | - |
| `unsure-votes` | `consensus`: several | seeds (5), a story | - |
| `unsure-counts` | `consensus`: its own test | not caught | - |
| `no-term-floor` | `consensus`: its own test | not caught | - |
| `recovery-of-most` | `consensus`: several | seeds (3), a story | - |
| `read-without-majority` | `consensus`: several | seeds (25), a story | `rolling-deploy`: stale read |
| `read-before-apply` | - | - | `rolling-deploy`: stale read |
| `cursor-apart` | `state`: random histories | seeds (26) | - |
| `cursor-left-behind` | `state`: random histories | seeds | `rolling-deploy`: cursors, promise 2 |

The numbers say how many of the 400 fixed seeds failed when they were counted. Any change to the code changes them.

## What it showed

- **Expiry by the wall clock passed `bad-clocks`,** on either side, and the holder's passed every client test too. The
  scenario stepped servers' wall clocks only backward, which ends no session. It now steps them forward as well, and
  `replica` and the client each have a test. The scenario still misses the holder's: the client takes any backward step as a
  reason to suspend, and a forward one only suspends early.
- **Promise 5 is weakly covered by chance.** The simulation's leases last at most 4 s, and one tick's cap of slack hides most
  of a missing margin. Longer cut-offs did not help, so `TestTheDriftMarginHoldsAtItsEdge` scripts the worst case.
- **Two rules for unsure servers** are not shown to be needed by the 400 seeds. Each has a scripted test.

## Chains of faults

The search of whole nodes missed five bugs in 100 to 150 seeds each, though it had every fault that they need. Its faults are independent, and each of these bugs needs three or four in one order, on particular nodes.

| Option | Why not |
| --- | --- |
| More seeds | Each step of the order makes it rarer, and a run costs seconds |
| A scripted story for each | Three have one. It finds the bug that it was written for, on a calm cluster |
| **Chains: each fault strikes where the last has left nothing to spare** | Chosen. The nodes, times and kinds of damage are random, and the load, the operators and the other faults go on |

Three runs in ten have them. They were designed with these five bugs in view, so they are less blind than the other faults. They check nothing themselves: the usual checks do.

| Chain | Finds |
| --- | --- |
| A bare majority works alone. Then the minority returns, one of the majority is cut off, and the rest restart, often wiped or rolled back | `old-disk-votes`, `unsure-votes` |
| All syncs of a set become slow, and then all its nodes lose power at one instant | `confirm-before-sync` |
| After a rule is removed, the servers restart, and their replay stalls where the rule was still in force | `half-replayed` |
| While a set's members change, doors reach only a majority of the old ones. Once the change has ended, those lose their disks | `change-not-joint` |

One check became stricter. After a size rule was removed, the ledger still allowed the deletion of all that the rule could have deleted. It now allows nothing more.

The last two chains took several tries.

- A stall after a random number of reads found nothing in 54 runs. The stall is now at a place in the log that was noted just before the rule's removal.
- Cutting the new majority off from the doors for the whole change found nothing in 61 runs, and a second form found nothing in 30. A cut only delays packets, so the bundles arrived when it ended. Those connections are now reset.
- That still missed in 297 runs. In the stories that we read, the set was drained and took no appends, or another chain struck it, or the faults ended first. Chains now pick a set that takes appends, and leave a divided one alone.

With no bug planted, 6,347 runs with chains passed and none failed. After that last change, so did 701 that change sets.

## What the search finds

It finds all 52 patches that name it. Each search began at seed 1, took only the seeds whose setup matches the patch's `Caught-by` line, and stopped at its first failure. The figure is the lowest seed that failed.
These are single searches, and a seed does not replay exactly. `scripts/plant-bugs.sh --binaries DIR` builds them for other machines.

| Runs that it took | Bugs, with their seeds |
| --- | --- |
| Up to 12 | `any-server-answers` 3, `append-to-former-set` 5, `backup-of-lost-history` 42, `cursor-apart` 1, `cursor-left-behind` 1, `feed-passes-move` 1, `former-set-forgotten` 1, `late-save` 5, `log-cut-before-seal` 1, `log-not-erased` 6, `lost-object-unsurveyed` 16, `no-fence-check` 1, `no-sync` 2, `position-any-prefix` 1, `prune-keeps-erased` 1, `raise-unchecked` 4, `read-ends-in-batch` 4, `recovery-of-most` 4, `repeat-ignores-cursor` 1, `retry-stored-twice` 1, `run-not-synced` 2, `runs-past-the-log` 8, `share-saves-in-its-set` 4, `stripe-short-read` 1 |
| 13 to 50 | `any-window` 19, `bundle-not-synced` 15, `change-not-joint` 44, `confirm-before-sync` 70, `feed-silent-at-first` 16, `floor-from-backup` 17, `log-dropped-early` 7, `old-disk-votes` 88, `one-receipt` 31, `passes-forgotten` 10, `sealed-run-deleted` 63, `stale-healthy` 13, `step-back-freezes-sleeps` 42, `sweep-trims-unseen` 27, `unsure-votes` 88 |
| 51 to 130 | `block-skips-batch` 109, `change-ends-early` 20, `client-any-cluster` 121, `half-replayed` 684, `late-command` 88, `restored-runs-overlap` 643, `slow-door-starves` 89, `stuck-callee-pulses` 357 |
| 131 to 260 | `door-first-results` 151, `export-drops-trim` 884, `removal-ends-on-majority` 374, `removal-not-recorded` 207, `sweep-counts-twice` 1182 |

A cluster with `log-cut-before-seal` spends a minute or more of CPU on each failing run, so a short search seems to hang.
