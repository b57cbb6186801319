# A node that goes back to the earlier release during `upgrade finish` stops

## Found by

A review of [rolling upgrades](../rolling-upgrades.md).

## How it showed

A node that is started on the earlier release between the leader's check and the commit of the raise stops. If a majority is, the cluster is down until they are upgraded again.

## Cause

The leader checks the nodes' releases, and then logs the raise. A node can change its program in between.

## Fix

There is none. The leader decides on the last message that it has from each node, and a node can be replaced just after it has sent that message. A further round
of checks only moves that moment. If nodes first recorded a promise that the earlier release refuses to open, the node would stop at its start instead.

Nor can a raise be taken back once it is in a log. Any later leader with that entry commits it, and a leader of b4c77bc cannot be taught otherwise.
So the point of no return lies inside the command. A node that has passed it stops without writing, names the release that it needs, and is whole on that release.

## Cost

None. Do not go back while `upgrade finish` runs, or after one that timed out, until the status shows the version.

## Test

The simulation moves nodes between releases while it asks for the raise, and checks that no answer is wrong.
