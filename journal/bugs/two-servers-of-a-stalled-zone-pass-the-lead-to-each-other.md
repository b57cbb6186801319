# Two servers of a stalled zone passed the lead to each other

## Found by

An independent test of the zones and their links, on real processes.

## How it showed

Two of five servers were in a zone whose link lost full packets. They took turns to lead, and nothing was appended for four
minutes.

## Cause

Only the leader that stepped down abstained. Its neighbour had the same uncommitted entries, so it campaigned at once, and the
sound majority yielded to its longer log.

## Fix

The leader now says why it gives way before it resigns. After a stall, each follower that has uncommitted entries of that term
abstains for 3 s too. They are a minority, or the entries would have been committed. A server may always refrain from campaigning,
so no rule of safety changed.

On real processes a sound server led after about 6 s. The longest append took 10 s, since its client then tried both doors of the
faulty zone.

## Cost

If the other servers are too few to elect one of their own, the election waits for those 3 s.

## Test

`TestTheLeadLeavesTwoServersWhoseEntriesReachOnlyEachOther` in `internal/testing/nodesim`.
