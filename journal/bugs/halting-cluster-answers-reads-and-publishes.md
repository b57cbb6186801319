# A cluster that was halting answered reads and confirmed publishes

## Found by

[The check of the promises](../checking-the-promises.md), in its first run with all servers on old disks. It was never released.

## How it showed

The gateways and a storage node knew better, and the leader halted 70 ms after its election. For another 300 ms:

- Reads left out appends that had been confirmed, even through a gateway that had seen them. Following readers were told to discard all that they had.
- A publish was confirmed, under numbers that the lost part of the log had used. Bringing back the right disks, which the status recommends first, would have lost it.
- A key that the lost part had made would have been refused, which stops its clients for good. Reading found this one.
- A vouch was refused with the advice to empty that server's folder.

## Cause

The halt was designed around appends, and its model has only those.

- The first leader held back log entries while it asked the other nodes. A read needs no entry, only a majority.
- A halt stops appends by ending every session. A publish has none, and neither has an administrative command. The leader stays for ten heartbeats so that all learn of the halt, and went on proposing.
- A server that had halted took any leader that it still heard for one with the right disk.

## Fix

- Reads, feeds, look-ups and refusals of unknown keys wait until the server knows that the inquiry has ended, and are refused once a halt is proposed. Known keys and the status still work, since a vouch needs them.
- The leader proposes nothing after a halt. Apply also refuses a publish then, in case another leader has taken over.
- A halted server judges a leader only after those ten heartbeats, and only if that has not halted too.

The first fix still let a read through in a few runs of a story in a hundred. The first guess was that a follower took the entry that raises the version, just before the halt, for the end of the inquiry.
That could happen, and is ruled out now, but the failures went on. The inquiry ended when a second poll timed out, and the node's answer came milliseconds later. A command had always been too slow to get between the two.
Now no poll that times out counts, and only the limit of 3 s ends the wait.

## Cost

A server that has just started answers its first read after the next entry, which on an idle cluster is a tick within 180 ms. After all servers have restarted, reads wait for a silent storage node as appends do. That takes 3 s, where it took 2.

## What remains

The leader has no list of gateways to ask. If only a gateway knows better, the cluster runs until that has dialled it.

## Tests

The two stories in `internal/testing/nodesim/halt_test.go` now also read, describe and open a producer, at the leader and at a follower. `TestAHaltedClusterStoresNoPublishUntilItRecovers` is in `state`, and
`TestNoServerIsToldToEmptyItsFolderWhileItsLeaderHalts` in `consensus`. Each failed before.
