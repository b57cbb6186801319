# A storage node that answered slowly was not heard after a reboot

## Found by

A review of the assumption that some record of a commit survives.

## How it showed

All servers booted from old images. The only node that knew better was running, but took over 3 s to answer. The leader had committed on the old log by then.

## Cause

The leader waited only for a majority of one set. A node that opens a large folder accepts connections, and answers late.

## Fix

It also waits for each listed node whose poll times out, for up to the same minute. A node that refuses the connection is down, and is not waited for.

## Cost

After all servers have rebooted, a storage node that is silent delays service by a minute.

## Test

`TestOnlyANodeThatIsSlowToAnswerKnowsThatAllDisksWentBack` in `internal/testing/nodesim`.
