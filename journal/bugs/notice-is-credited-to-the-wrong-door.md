# A notice was credited to the wrong door, which could then get the key

## Found by

A run of `TestAWorkerWithNoConnectionSendsARevokedGatewayNoKey` on busy cores, before the rule was released.

## How it showed

A worker with no connection had its path at a gateway that was revoked after 160 other certificates. In one run of 23 it sent that gateway its key.

## Cause

After an incomplete notice from one door, a client sends its key to no other without a bulletin. A notice that answered a request for a path had no address, and was credited to the door of the open path.
So the server's notice passed for the revoked gateway's own. That is rare, since the path usually moves to the server in the second before the passes end.
With the path kept at the gateway until then, the test failed 10 times of 10, and with the fix never.

## Fix

A notice has the address of the socket that it came on.

## Cost

None.

## Test

`TestANoticeOnALinkIsFromThatLinksDoor` in `internal/net/datagram`.
