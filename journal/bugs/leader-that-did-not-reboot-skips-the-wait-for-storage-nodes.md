# A leader that did not reboot skipped the wait for the storage nodes

## Found by

An independent test of the core's durability.

## How it showed

Two servers came back from images of both their disks, and elected the third, which had been down and kept its witness. It used a token and a number again before the storage nodes had booted. One that had only been cut off asked nobody at all.

## Cause

The inquiry went by the leader's own witness. That shows that its disk has not gone back, and not that its log has every commit.

## Fix

A server marks its votes from a start without its witness until some leader has asked the other nodes. So does one that began on a folder that was only founded, and then copies a later log with no leader. A leader whose unmarked votes are no majority makes the full inquiry, even if it has made one before. It also hangs up on the gateways, since they say only in their hello what they have seen.

## Cost

Such an election serves nothing for about 8 s. A late unmarked vote ends that. A server of 0.7 marks no vote, so the fix is whole once every server runs this release.

## Test

`TestALeaderThatOnlyRestartedWaitsForTheSetsIfItsVotersRebooted`, `TestALeaderThatWasOnlyCutOffWaitsForTheSetsIfItsVotersRebooted` and `TestALeaderThatWasOnlyCutOffAsksAGatewayThatKeptItsLink` in `internal/testing/nodesim`.
`TestALeaderKnowsThatItsVotersMayHaveGoneBack` and `TestVotesWithNoMarkElectALeaderThatAsksNobody` in `internal/authority/consensus`. `OWN_WITNESS` in `models/halt.pml` is the old rule.
