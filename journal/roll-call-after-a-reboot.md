# A roll call after a reboot

## Problem

After a reboot of all servers, the first leader [waited 6 s](bugs/inquiry-ends-before-dead-links-time-out.md) for gateways and unlisted storage nodes, even if all had long answered. It could not know that, since the log does not list them,
and a log that has gone back could not. In the simulation, the first append was confirmed 6.8 s after the servers were back. The target was 2 s.

## What we chose

**The leader still waits 6 s, and the target is missed.** We built the roll call below, which met it, and took it out again. It was not as safe as the wait, and no shorter wait can be:
in [one case](#what-it-does-not-do) the servers hear just what they would after a plain power cut, while the only node that knows better is yet to call.
We first kept it, and added that case to the assumptions. That weakened a promise of 0.6.0 to save 4.75 s after a reboot of every server, which is a poor trade.
`TestTheLeaderWaitsForAGatewayThatNoOtherKnowsOf` fails with the roll call. [The patch](patches/roll-call-after-a-reboot.diff) has its code, its test and its model.

Counting the machine's uptime toward the 6 s would help after a real reboot. It proves nothing where a server moves to another machine, as in Kubernetes, so we did not build it.

## The roll call

Each mark that a gateway is given has a checksum of the addresses of all the leader's gateways. The new leader goes on after 1.25 s if:

- every mark that a gateway shows has the checksum of the gateways that are linked now,
- one of those marks is from the last leader in its log, and
- the listed storage nodes have answered, as before.

A gateway that was in touch until the reboot has seen every commit, or names the one that has. The first append is then confirmed within 2 s (`TestAppendsResumeSoonAfterARebootOnceEveryGatewayHasAnswered`).
Without either of the first two conditions, a test beside that one loses a commit.

In driftlab, with TLS, two gateways and 20 workers on four cores, all servers lost power for 1 s. The longest gap was 2.60, 2.71 and 2.66 s, that second included. With no gateway it was 7.39 s.

| Option | Why not |
| --- | --- |
| List the gateways in the log or the data folder | The list goes back with the disks, and lacks a gateway that was added since |
| Have silent links dial anew every 400 ms, and wait only for that | A slow server would get a handshake from every node at that rate. A gateway that is muted for 2 s would no longer be heard |
| Count the 6 s from the server's start | The election may be the first moment at which the network works |
| Count the gateways | One that was cut off long ago can stand in for one that is missing |
| Send their addresses | A mark goes ahead of each result |
| Let storage nodes end the wait | They save their marks once a second, so a gateway may know better |

## What it does not do

**A cluster with no gateway that outlives the reboot still waits 6 s.** Nothing there can show that none was added after the images, so the wait is all the evidence.

One case is heard for 1.25 s that was heard for 6 s. All disks and records go back. Every gateway that answers was cut off from before the images until the reboot, under one leader. The node that knows better
came only after that cut, and its connections are not reset. The cluster then halts when that node calls, as it does for any later one. Until then the servers hear just what they would after a plain power cut, so no shorter wait can cover it.

## The model

`models/roll.pml` lets three gateways link, restart and take marks in any order, and checks that this case is the only one: a gateway that the leader does not wait for has linked after every mark that it is shown,
and after the log's last leader began. That holds in all 90,800 states. It fails if no mark is needed, if a mark of an earlier leader is enough, if one matching mark is enough, or if marks only count the gateways.
Our first model let the image be taken at any step and treated all gateways alike, and ran out of memory at 72 million states. One lost entry and one chosen silent gateway lose no case.
