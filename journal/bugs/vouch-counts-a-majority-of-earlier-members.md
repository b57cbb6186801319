# A vouch counted a majority of the earlier members

## Found by

An independent test of the core on real processes.

## How it showed

Server 1 was down while the cluster grew from three servers to five. Later, servers 1 and 2 were cut off from the rest, and server 2 had an empty data folder. It took a vouch, though its record named five voters. The two recovered as the old cluster, and confirmed other events under the same numbers as the real one.

The same cause refused a vouch that was needed. After a `member replace`, an empty server with its old config never asked the new member to check the key.

## Cause

The check before a vouch, the check of its key and the rule by which it lapses all went by the members in the server's log, or in its config if it had no log.

## Fix

All three now go by `Core.latestMembers`. Those are the voters of the freshest log that the server has heard of, or the members in its record if that log is older.

A report does not say at which index its members were set. So a reported log overrules the record only if it reaches the record's index, and the term of the last commit that the server remembers.

We did not require a majority of every list, or of all the servers that a recovery waits for. A config may name removed servers for good, so that would refuse vouches that are needed.

`models/vouch.pml` checks this rule. Servers that have also lost their records can still form the earlier cluster, which is a known issue.

## Cost

If the data folders go back to before the cluster grew, a vouch now needs a majority of the later members to be running, on empty folders if need be.

## Test

`TestAMajorityOfTheEarlierMembersTakesNoVouch` and `TestAVouchCountsAServerThatOnlyAReportNames` in `internal/testing/nodesim`, and `TestAVouchLapsesWithoutAMajorityOfTheRecordsVoters` in `internal/authority/consensus`.
