# Backup and restore

## Where a backup ends

A backup must hold every append confirmed before it began, but the newest events are only in the log and the
store's tail, and runs end where the log alone says: up to 64 MiB away, or hours on a quiet cluster.

| Option | Why not |
| --- | --- |
| Copy the log's tail too | The restored cluster would replay the old one's sessions and membership, and tokens could be raised only after that |
| Write a private run from the open window | The window's ended token ranges carry no index, so they cannot be cut at the snapshot |
| **Put a cut in the log** | Chosen. It costs one small run on every server |

The cut is an admin command, so the key is checked by the state machine, and its place in the log is the proof
that all earlier confirmations are inside. It carries a random mark. Without one, a server that lags could take
another backup's older cut for its own.

Runs that a merge could remove are held open from the start: about thirty. Fully merged ones may be thousands, so they
are opened by extent when their turn comes. Trimmed events are kept meanwhile. The leader can still rewrite an
archived run without them, so a restore trims the state as far as the runs are trimmed; no test forces that race.

Archived runs are copied whole. Naming them would make backups small, but the old cluster deletes superseded
objects, and a backup that can rot is not one. The price is that a restored server needs disk for all history.

The server checks each block as it sends it, by copying from inside `Verify`'s reads, so rot on its disk fails the
backup and does not enter it. The stream is a few typed records with a SHA-256. Tar wants each size first, and
the snapshot's is not known.

## Restoring twice

This was the first design. [The token floor](token-floor.md) says how it failed, and what replaced it.

`TokenCeiling` is the floor plus 2^40, which puts the first restore above the old cluster with no clock. A second
restore of the same file would pick the same floor, and repeat the first's tokens.

| Option | Fails when |
| --- | --- |
| Restore on each server, with a floor from the config that `init` made | The operator rehearses, wipes, and restores again with the same config: same id, same floor |
| Restore on each server, by its clock | The servers' states differ |
| A random floor | Tokens are unique but go down half the time, and a fenced database then refuses the new cluster |
| Mark the backup as used | It has copies, or is read-only |
| The wall clock alone | A clock is wrong, which is this product's subject |
| A required flag | It is not a default |

Nothing inside a backup can know of later restores, so no single answer is whole. The restore runs once and writes
every server's folder, so that one decision fixes the id and the floor. The floor is the highest of the ceiling, a note
beside the backup and the time in microseconds. The note and the clock each suffice alone; `docs/backup.md` has the two
cases in which both fail and `--above` is needed.

`max(ceiling, now)` is not enough. For 12.7 days after a restore the ceiling is ahead of the clock, so two
restores of that cluster's backup would tie. Adding the backup's age to the ceiling mends that. Adding the whole
time instead would spend the 53 bits in five restores.

## Measured

On a shared, heavily loaded machine, over loopback and from the page cache, with 2 million events of 200 random
characters (410 MB): backup 1.1 s, check 0.5 s, restore of three folders 1.6 s. The effect on the wait of appends
at full load has not been measured. Tests show that none fails, also while the receiver stalls, and while the source or the leader is killed or paused.
