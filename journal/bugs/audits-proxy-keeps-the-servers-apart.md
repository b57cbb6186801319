# The audit's proxy kept the servers apart on a few cores

## Found by

An independent run of `audit run --servers 5 --sets 2 --archive --seed 9101 --for 3m --rate 60 --flood 2s` on three busy cores.

## How it showed

After all servers had been restarted, their handshakes timed out for five minutes, and no leader lasted. The last reading got no events,
so the checks reported every event as lost. On four busy cores, one server's restart was enough.

## Cause

The fault was the audit's. Its proxy learns who opened a connection by looking at every open file of every process, of which there were 2,200.
It did that for each connection. After a restart, those searches took longer than a handshake may, and each new dial added another.

## Fix

Connections that wait together share one search.

## Cost

None.

## Test

`TestConnectionsThatComeTogetherShareTheSearchForTheirCallers`, and the same run.
