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
