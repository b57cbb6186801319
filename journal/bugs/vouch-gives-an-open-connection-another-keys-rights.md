# After a vouch, a read key's open connection had the rights of a new admin key

## Found by

An independent test of the doors.

## How it showed

A key was created while one server was down, and a client connected to a gateway with it. The other two disks were lost,
and the operator vouched for the third and created an admin key. The old client then read and trimmed a stream outside
its prefix.

## Cause

A key's id is its place in a list, so the new key got the lost key's id. A door looks a secret up once, and from then on
sent only the id, which the servers trusted.

## Fix

Each request now also carries 64 bits of its key's hash, as appends always did. A server treats a request whose bits do
not match the id's key as having no key. Renewals go without them, since they need the session's own secret.

The first attempt would have had the door add the field as soon as it knew of version 4. A new cluster knows that
version before its log has it, and its leader would then have dropped the link. The leader now tells doors which version
it has applied.

## Cost

A command is 10 bytes longer in the log. Queries are protected at once. Commands are protected from cluster version 4
on, since the field changes what an entry does.

## Test

`TestAKeyThatAVouchHasLostGetsNoOtherKeysRights` on real processes, and `TestALostKeyDoesNotPassForTheOneThatHasItsID`.
