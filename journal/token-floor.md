# The token floor of a restore

## The problem

Restore Monday's backup, back up the new cluster, restore that, and then restore Monday's again from its own folder.
The floors were T, T + 2^40 and T + 2^30, so tokens went down, with right clocks and the note in place.

The floor was the highest of the time, the old floor plus 2^40, and the note plus 2^30. The last two run ahead of the
clock, by 12.7 days and by 18 minutes. Any restore in that time that lacks the record falls back to the clock, which is lower.
So there was a second case: restore twice, and then from a copy of the file.

## What cannot be had

Take three restores: A to B, B to C, and A to D on a machine with no record. D has the same inputs as B, except for a few
seconds. So C must be within those seconds of B, or one of the restores must be refused. A jump of 2^40 that needs no clock,
order without a record, and no refusal cannot all hold. Headroom for older backups does not help, since B gets it too.

| Option | Why not |
| --- | --- |
| Keep the jumps, and add a record for each machine | A restore in a fresh container still goes down in silence, and that is where disasters are mended |
| Refuse whenever a note exists | A copy has no note, and every second rehearsal is refused |
| Always require `--above` | It is the only answer that needs no clock at all, but a first restore in an emergency would need a number from 2 million shards |
| A faster clock, so that 2^40 passes quickly | 53 bits leave about 6,500 steps of 2^40, which is one every 3 days for 50 years |
| Use the time, and drop the 2^40 | Being above the backed-up cluster would then depend on a clock |
| **Use the time, and refuse where it does not clear the 2^40** | Chosen |

## The choice

Without `--above` the floor is exactly the time, so no restore gets ahead of a later one. It is refused unless the time is
past the old cluster's ceiling, the backup's date, and the last known floor. With `--above` the jumps apply only
when the clock is behind tokens that are known, and the command says that it went ahead of the clock.

It has two costs.

- A cluster that was restored less than 13 days ago needs `--above` to be restored again.
- A second restore within 18 minutes needs `--above`, if it is on another machine or after a reboot.

The gap above a recorded restore is 2^30, as released. A gap must be waited out or refused, and 2^30 would refuse every second try
for 18 minutes, so it was first cut to 2^21, which waits 2 s. That narrowed a promise: with a clock set back to just after the last restore, or
one that had just passed a floor that was ahead, a shard with 2 million grants went down. Now the record also holds the boot's id and its boot clock.
Within one boot the gap is one grant for each 4 µs that has really passed, between 2^21 and 2^30. Otherwise it is 2^30.

The restore once waited only for the latest of its three bounds, and not at all if that was far off. A backup dated in the future
thus cancelled the 2 s wait after an earlier restore, and `--above` then put the floor ahead of the clock for no reason. The audit found it with seed 7.

The record for each machine is kept by family: a backup belongs to the restore whose floor it has. One record for all clusters
would let one large `--above` make every unrelated restore on the machine ask for it.

A server whose clock was ahead dates its backup in the future, and the restore cannot tell whose clock is wrong. It asks. The audit,
which sets clocks up to 6 hours off, answers with `--above 1`, so that its check of the tokens stays as strict.

What remains is a floor ahead of the true time, from a wrong clock or from `--above`, followed by a restore with neither record.
Nothing that such a restore can see differs from a first restore.

## The margins were themselves a way to go down

The rest of that last paragraph was too kind. Right clocks and a right `--above` were enough. Restore once, and a minute later on a second machine that sees the note. It asks for `--above`, and added 2^30, which
is 18 minutes ahead of every clock. A third restore from a copy of the file, in those 18 minutes, went lower. With one clock that was behind, the margin was 2^40, or 13 days. The command printed a warning, and that was all.

| Option | Why not |
| --- | --- |
| Wait until the clock has passed the floor | 18 minutes or 13 days of outage |
| Require `--above` wherever there is no record | It is the only complete answer, but every first restore has no record |
| Write the record into the backup | Earlier copies lack it, and a backup should never change |
| **Add no margin that the true time may not have passed** | Chosen |

The floor is now the highest of the time, `--above`, and 2^21 (2 s) above the known tokens, or as far as the boot clock shows that they can have come. The price is that an `--above` that is too low, together with
a clock that is behind, is forgiven 2 million grants of one shard instead of a billion. Three expected values in the floor's tests changed for that. A restore whose floor is ahead of its clock now fails if it can write neither record.

What remains needs a wrong input: a clock or an `--above` that is ahead of the true time, and then a restore with no record. Starting the folders of an earlier restore after a later one has served also goes down, since the floor is fixed when the folders are made.

## Why the last case stays

A bucket of backups kept no record at all, so there the case needed only a fresh machine. Each restore now leaves an empty object with its floor in the name. Any restore from the same folder or bucket
thus learns of a floor that is ahead, unless the first could not write there. What is left needs a wrong input, a fresh machine, and a copy of the backup in another place.

No rule can close that and still do a first restore unaided. Take two worlds. In one, backup A has never been restored. In the other it was restored elsewhere, with a clock that was ahead by X. Now restore a copy of A on a fresh
machine with a right clock. The command has the same file, the same clock and no record in both, so it does the same in both. If it picks a floor F, the second world with an X past F has tokens that fall. So it must refuse in both.

| Way out | Why not |
| --- | --- |
| Refuse the first restore, whose clock is ahead | It has no true time to compare with. The backup's date bounds the time only from below |
| Refuse an `--above` that is ahead of the clock | That is the only case in which `--above` changes the floor. If such tokens exist, the cluster would stay down until the clock reached them |
| Require `--above` wherever there is no record | It stops every first restore, in an emergency, until someone has the highest token of 2 million shards. Whoever does not know of the other restore would give 1, and the tokens would fall all the same |

The second world does not go unnoticed where it matters: a database that fences by token refuses the new holders, and another restore with that token as `--above` mends it.
