# After a short stall, a Go client with no UDP waited at a hung door for longer than its lease

## Found by

An independent test of leases.

## How it showed

The servers stalled for 5 s and recovered, and then one follower hung. All of its clients lost their leases of 10 s. None tried another door for 10 to 18 s.

## Cause

One slow answer raised the client's estimate of delay to 4 s, and its patience with a door grew to 16 s. Nothing bounded that by what was left of the lease.

## Fix

A session that is down to the last third of its hold now makes the client hurry. It probes its door at once, and finds it silent after an eighth of the lease, or up to twice that in a crowd. It also leaves a door that is cut off or stuck sooner.

Bounding all patience by the lease would have made overloaded fleets change doors more often. So a session that datagrams keep causes no hurry, and a client hurries only once: if the next door is no quicker, the cause is load.

## Cost

One more timer for each session. Under overload and with no UDP, a client whose lease is at stake may change door once where it would have stayed.

## Test

The tests in `internal/client/holder/haste_test.go`.
