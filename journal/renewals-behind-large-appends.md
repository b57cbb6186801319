# Short leases at a distance, and behind large appends

## Problem

Four seeds of the simulation suspended a lease of 1 s with 80 ms between zones: 4300072, 4300083, 5300187 and 5300245. So did one append of
4 MB on real links of 2 MB/s. Such a lease is held for 900 ms and renewed after 333 ms, so a confirmation must come within 567 ms. At that
distance it takes 260 to 340 ms with no load.

We traced each renewal through the client, the door and the leader, and found five waits.

| Wait | Cause | Now |
| --- | --- | --- |
| 280 ms for an entry of 500 kB | A chunk of a striped connection was five bytes larger than a socket of 64 KiB. The writer waited for each, so eight stripes carried what one does | A chunk has 63 KiB |
| Up to a whole round trip | A door sent no renewal while an earlier entry of them was unanswered, unless 1,024 waited | It sends them after 20 ms, and after up to 80 ms as entries pile up. At most 16 small entries are unanswered |
| As long as a large entry takes | A renewal cannot pass what is already in the log | The leader tells the worker its time left |
| Up to 700 ms | A leader logs nothing while it hands over | The same |
| The client's margins | They ignored the distance, so a far client sent copies too late, and took all of them to be in vain | It subtracts its quickest round trip, and renews sooner by half of that. A client in a crowd does neither |

## Telling the time left

Ticks wait in the same log as renewals. So a session comes no nearer to its end while the log stands still, and only its worker does not know that.

A renewal may be held up by at least 128 KiB of appends, for an eighth of [its own lease](bugs/time-left-shortens-long-leases-and-run-kills-its-command.md) beyond the quickest commit, or by a handover. The leader then
answers it from the state that it has applied, and leaves it in the log:

1. When the renewal comes, the leader notes how much time its ticks can count up to that moment.
2. It passes a read barrier as the leader of the same term. Heartbeats have their own connection, so they pass the large entry. No later leader had begun to count.
3. The hold is the time from the noted moment to the session's deadline, less the drift, and never more than a full one.

The answer relies on no commit, so it stays true if the renewal is lost with its leader. A revoke that is not yet applied waits for a deadline
that is no earlier. `models/lease.pml` checks the arithmetic, and rejects a count from the last tick. No format or rule of apply changes.
A session from before a vouch of version 4 is told to renew again, since apply would take the answer for one that the vouch had lost.

| Option | Why not |
| --- | --- |
| Splitting large entries | It needs a new format, and a state for half an append |
| A second log for renewals | Revokes and renewals must have one order |

## What each change gave

These are runs of the first 20 to 30 s of seeds 4300072 and 4300083, which had failed every time. Each row adds to those above it. The simulation looks at a lease
only now and then, so we also counted every suspension in the client. The runs are few, and the differences between neighbouring rows are partly chance.

| Change | Failed runs | Suspensions for each run |
| --- | --- | --- |
| Smaller chunks | 4 of 6 | 6.0, until the run failed |
| Doors do not wait | 1 of 6 | 2.7 |
| The time left, less a whole tick cap | 2 of 6 | 4.3 |
| The time left, counted from the renewal's arrival | 1 of 12 | 1.8 |
| Far clients renew sooner | 1 of 28 | 0.8 |
| Handovers too, and the client's other margins | 0 of 24 | 0.2 |

The third row made things worse. Its holds of about 550 ms took the place of full ones that would have come a moment later.

## What is left

The five suspensions of the last row lasted at most 60 ms. In those seeds a worker floods its own connection, and two thirds of its datagrams or their answers
are lost or late. A lease of 1 s is then only three round trips long. This is a known issue.
