# Servers on old disks stopped asking before a gateway had noticed their reboot

## Found by

CI, in which `TestOnlyAGatewayThatDialsLateKnowsThatAllDisksWentBack` failed once. It then failed in 11 of 400 runs.

## How it showed

All servers rebooted at once from old images, with their records. A gateway that had seen later commits was running and could be reached. The servers
committed a command on the old log 3 s after their election, and halted only afterwards.

## Cause

A leader that has started without its witness waited 3 s for gateways and unlisted storage nodes to call. A power cut closes no connection, though, and a gateway
dials again only after 3 s of silence. So the two timers raced, and the gateway won only if a reset reached it, or if the reboot took some time. The simulation draws the time of each reset.

An unlisted storage node had the same fault. It calls once a second, waits 2 s on the dead connection, and rests for another second.

## Fix

That leader now waits 6 s. This covers both timeouts, the handshakes, its visit to the caller, and clocks at opposite edges of the drift bound.

Shorter timeouts in the callers were weighed and left. A gateway would then drop its links in every short pause of a server, and a distant storage node might never finish a handshake.

## Cost

After all servers have rebooted, service resumes 3 s later than before. A restart that keeps the witnesses costs nothing more.

## Test

`TestOnlyAGatewayWhoseLinksMustTimeOutKnowsThatAllDisksWentBack` and `TestOnlyAnUnlistedSetWhoseCallsMustTimeOutKnowsThatAllDisksWentBack` in `internal/testing/nodesim`
let no reset arrive. Each failed in 8 of 8 runs before the fix.
