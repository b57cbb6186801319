# Publishing over a slow link stalled, and cost a Go worker its leases

## Found by

An independent test of the inboxes.

## How it showed

Four producers filled an uplink of 2 Mbit/s. The session ended, or nothing was confirmed for 45 s.

## Cause

Publishes are calls and not appends, so the client did not know that its renewals waited behind them. It also sent each again
after 15 s, behind its first copy.

## Fix

Publishes count toward the traffic that renewals must pass. One is sent again on the same connection only after a later probe has
been answered, which shows that the first copy has arrived.

## Test

`TestAPublishCrossesASlowLinkOnceAndRenewalsPassIt` in internal/client/holder.
