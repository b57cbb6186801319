# A node over 250 ms from the leader never answered its poll

## Found by

A trial of the check for lost commits, on real processes with TLS. It put the storage nodes 300 ms away only to delay their answers.

## How it showed

With one zone 270 ms away, the status said for good that its storage node did not answer, and that its server did not count toward stored appends. No erasure ended. At 200 ms all was well.

If all servers' disks had gone back, the first leader confirmed a command before it had heard such nodes, and halted seconds later.

## Cause

A poll had 1 s. On a new connection it takes four round trips: TCP, TLS, the hello and the call. A call that is given up loses its connection, so each poll began anew.
The check for lost commits took a poll that had timed out for that of a dead node.

## Fix

Every wait for a report allows for five round trips, up to 2 s. That changes nothing up to 200 ms.

That alone left the check failing in five runs of five. The first handshakes took 500 ms longer, which is the time that a node looks for a clone, so the distance was not yet known after 1 s. The check now waits for a second poll if the first timed out.
We had tried a longer wait by itself first, and it gained nothing, since no poll could succeed.

## Cost

After all servers have restarted, a silent storage node holds the first entries up for 2 s, and not 1 s. One that refuses connections costs nothing.

## Test

`TestNodesOnOtherContinentsAnswerTheirPolls` and `TestAnInquiryOutlastsAFirstPollThatTimesOut` in `internal/testing/nodesim`. On real processes, the cluster is now healthy and erases at 270 and 350 ms.
