# Two old disks of five brought back the earlier members

## Found by

An independent test of the servers, on real processes.

## How it showed

Three servers grew to five while server 3 was stopped. After a power cut, servers 1 and 2 started on disks from before the growth.
They formed a cluster of three with server 3, and confirmed numbers again, while servers 4 and 5 ran with the whole log.

## Cause

A recovery heard only the voters of the freshest log among those that had answered. A minority of the present members can be all
of the old ones that knew of the change.

## Fix

A recovery also hears each server in its config, each that has sent it anything in the last second, and each that a voter would
wait for. Reports name those as learners.

Waiting for every server in the config would stop a cluster whose configs still list a removed one, and the log forgets a removal
at its next snapshot. So removals are kept in the roster, which is on every disk and in every message. For removals that an earlier
release made, the term of the server's entry in the roster shows that a later leader did not have it as a member.
This holds only if [a removed id never comes back](reused-id-is-not-heard.md).

If no config names a newer server and none speaks up in time, nothing tells the old disks from a power cut before the change.

## Cost

After a reboot with no leader, the cluster also waits for a server that is in a config but has not been added yet, or is a learner.
Earlier releases store and pass on the roster's new entries, and never look at them.

## Test

`TestOldDisksDoNotBringBackOldMembers` and `TestRecoveryDoesWithoutARemovedServerThatConfigsList` in `internal/authority/consensus`,
the simulation's runs with `Relapses` and `Reshapes`, and `models/unsure.pml` with `FIRST`.
With the planted bug `old-members-return`, a random search of the runs with `Relapses` failed 2 of its first 4.
