# A running node loaded a certificate whose host names its clients refuse

## Found by

An independent test that followed other systems' bug reports.

## How it showed

A renewed certificate without the door's host was taken within 2 s. Nodes know each other by the URI name, so the cluster stayed healthy while no client could connect again.

## Cause

A reload checked the dates and the chain as a client would, but not the name.

## Fix

A door keeps its old certificate, and logs why, if the new one drops the host of its address. If the old one lacked that too, clients dial another name, and the new one must keep one of those. A start is not refused, since a node cannot know which names clients dial, and neither is a reload that drops a CA.

## Cost

To drop that name on purpose takes a restart.

## Test

`TestANewCertificateMustKeepTheNamesThatClientsDial` in `internal/net/security`.
