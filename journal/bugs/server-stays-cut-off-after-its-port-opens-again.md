# A server stayed cut off long after its port was open again

## Found by

An independent test of consensus.

## How it showed

A firewall closed a follower's peer port for 60 s. It heard nobody for another 46 s after that.

## Cause

Each connection carries messages one way. The follower's own messages still arrived, so the others took their stalled
connections for sound, and TCP's retransmissions had backed off.

## Fix

Connections for Raft have a `TCP_USER_TIMEOUT` of 4 s, so they fail and are dialled again. This is for Linux only.

## Cost

None.

## Test

`TestAConnectionForRaftDoesNotRetransmitForMinutes` checks the socket's setting, since dropping packets takes root.
