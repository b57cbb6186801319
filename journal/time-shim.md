# The time shim

**Problem.** The product is about clocks that disagree, so a test must give each process its own offset, drift, steps and
freezes, on the shipped binary, without root. The lab runs 1,000 such processes on one machine, and changes a clock while its
process is stopped (`pause` with `freeze_clock`).

| Option | Why not |
| --- | --- |
| libfaketime | Go reads the vDSO itself and does not go through libc |
| Linux time namespaces | fixed offsets only, set before the process starts; no drift and no wall clock |
| A signal or socket for each change | a stopped process applies it late, after it has read the old clock |
| Polling a file | either late, or 1,000 processes waking all the time |
| **A mapped file that holds a line from true time to false time** | chosen |

The first four were ruled out by reasoning, not built. With the mapped file, the writer needs no help from the process, and a read
is a few atomic loads. Timers are real timers set for when the false deadline should come. A futex on the same page wakes one
goroutine after a change, which sets them all again. macOS has no futex and polls each 10 ms. When the variable is unset,
`FromEnv` returns the system clock, so the shim costs nothing.

`go test -bench . ./internal/clock`, one run on a shared machine:

| ns a call | System | Shim |
| --- | --- | --- |
| `Now` | 37 | 73 |
| `Boot` (a system call) | 496 | 557 |
| `Timer.Reset` | 59 | 222 |

**A change of rate must not look like a step back.** A holder suspends its leases when its clock runs backward. If a writer took
the time, built the new line and then published it, a reader in between would follow the old line past the new one's start. So both
take true time inside a sequence lock. `TestShimNeverRunsBackwardUnasked` makes 20,000 changes under two readers. A writer that dies
inside the lock holds readers up for one second at most.

**After a step back, pending timers used to wait longer,** since a deadline is a reading of the false clock. A leader that was stepped back an hour then slept for an hour
wherever it was sleeping: it never dialled its storage nodes again, and its traffic kept it from being replaced. More than a dozen places had each grown a guard against readings that go back, and none of them woke a sleep.

More guards would miss the next sleep. Timers on the true clock would end the tests of frozen and drifting clocks. So `clock.Forward` wraps the shim, and the simulation's clocks:
its monotonic reading goes on from where it was, and it sets all timers again. An idle process finds the step within 100 ms. The boot clock still shows the step, so a holder still distrusts its leases.
The machine's own clock is not wrapped, because Linux promises that it never goes back, and Go's timers rest on that too. The guards are gone, but for those in the pure cores of consensus and lanes, whose safety should not rest on their caller.
