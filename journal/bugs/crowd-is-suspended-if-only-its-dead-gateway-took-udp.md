# A crowd was suspended if only its dead gateway took UDP

## Found by

An independent test of crowds.

## How it showed

A firewall passed only TCP to the servers. When the gateway of 2,500 workers died, half of them waited over 3 s, and leases were suspended.

## Cause

A client whose datagrams pass keeps no standby connection, though they may pass only to its own door. In a crowd it then searched by datagram for over 4 s before it dialled.

## Fix

At first we only had it dial sooner. It dials after 1.2 s, and twice the delay of answers, if its connection has ended or is silent and no door has answered the search. In the storm `last-udp-dies` the longest wait fell from 5.9 to 3.0 s, and with a paused gateway from 6.6 to 3.5.
With 1,000 real workers, 133 waits of over 3 s and no suspension took the place of 469 and 2.

**With 2,500 on three busy cores that did not help.** Those do about 200 to 400 handshakes a second. Three runs lost 29 to 141 leases, and one of 0.7.0 lost 112. Dialling after 0.8 s, with fewer openings meanwhile, lost 855.
The control loses none, because a client with no UDP has its standby before the fault. So the cure is to keep a standby until a second door has answered a datagram. That needs a cheap question: an opening leaves a path
at that door, and a copy of a renewal tells the service that the worker's own door was bypassed.

The question is now a renewal with the number 0, which every release refuses and which changes nothing. Each client of a crowd sends one to another door, and up to three more, a second apart, until one is answered. If the first is not, it dials a standby at leisure.
When its door then fails it gives up its path at once. Without that last rule, 880 to 1,080 of the 2,500 still waited over 3 s, though all had standbys. With it none did.
In the simulation the longest wait fell from 3.3 s to about 0.15 s.

Wanting a standby from the first question on was worse: with all doors reachable, a paused gateway delayed an append by over 0.7 s in two seeds of six.

## Cost

A crowd at full doors dials more. In the simulation, 32,000 workers on one core made 1,600 to 3,200 dials after a gateway's death, in place of 1,100 to 2,600, and none was suspended. At 38,000, three of six seeds had a suspension, and two before.

Each client of a crowd sends one more renewal in its life, and keeps a socket for it for up to 10 s. A crowd of 10,000 takes about 20 s to get its standbys, and until then has only the first fix.

## Test

`TestACrowdSoonDialsIfOnlyItsLostGatewayTookDatagrams` and `TestACrowdWhoseDatagramsReachOneDoorKeepsStandbys` in `internal/testing/stormsim`.
