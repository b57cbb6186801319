# A second leader skipped the check for lost commits

## Found by

`models/halt.pml`, at its first run, and then a story in the simulation. It was never released.

## How it showed

All servers went back to old disks, and the storage nodes knew better. The first leader ended before it had heard them. Its successor confirmed a command at once, and the cluster halted only later.

## Cause

A server took the check for done as soon as it heard of any leader, or if its process restarted with its witness. Neither shows that anyone has asked.

## Fix

Every process begins with the check due. It drops that once it applies an entry with data of the present leader, who logs none before it has asked.

## Cost

After all servers' processes have restarted, the first leader polls the storage nodes before it takes entries, as it did only after a reboot. That takes a round trip, or up to 2 s if one is silent.

## Test

`TestTheNextLeaderTakesUpAnUnfinishedInquiry` in `internal/testing/nodesim`, whose four seeds all failed before. `ANY_LEADER` and `TRUSTS_WITNESS` are the old rules in the model.
