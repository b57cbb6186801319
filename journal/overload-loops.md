# The loops that made an overload feed itself

Offered more, the cluster confirmed less: `surge` fell to 51,000 events/s. Something turned delay into more work.

All figures here are single runs on 8 cores that other jobs shared, with a load average of 60 to 400 on 32 cores. The same program
gave 89,000 and 202,000 events/s in two runs. So counts (dials, leases, copies) can be trusted, and rates only roughly.

## The loops

| Loop | How we found it | What cuts it |
| --- | --- | --- |
| An append was sent again once it was 3 s old and anything else had been answered, even a renewal. The door still held it, so a queue of over 3 s doubled itself | Reading the code | A door answers in order. A copy is lost only if a later one was answered, or a probe says that the door holds none |
| After `Busy` the door took the lease's next appends, which went through the log to be found out of order. The client's other leases kept sending, and it retried every 64 ms | Reading | The door refuses a connection until all that it took is answered. The whole client pauses, for up to 512 ms |
| A packet for each append, however slow the answers | A gateway's profile: 42% in system calls | Behind a queue of 40 ms a client has one flight at a time (`holder/flight.go`) |
| Clients traded doors, and each move sent the whole backlog again. A client ignored delays over 1 s as pauses, so it was least patient when the queue was longest. It also moved to even out doors | With the first three cut, a run still fell to 1,000 events/s. Workers spent 13% of their time dialling, and a gateway 7% closing connections | A client expects the delay that it last saw, also at a new door, and puts off moves that can wait |
| A slow command was sent again every 2 s | Slow answers to `Settle` multiplied in `zone-returns` | The gap doubles, to 15 s |
| Probes went at a fixed rate when the leader was slow and the door quick | Reading | They wait for the delay last seen |

[Reconnecting](reconnecting-alone.md) has the loop of handshakes.

## Each change's gain

`surge` cut to 10,000 workers and 40,000 events/s, with six times that for 12 s. Later rows also have other work on servers and readers.

| Code | Confirmed a second in the surge | Longest wait, s | Healthy leases lost | Elections |
| --- | --- | --- | --- | --- |
| Before | 61,000 | 37 | 4,820 | 5 |
| The first three cuts | 98,000 | 23 | 2,300 | 0 |
| And the new way to reconnect | 89,000 and 202,000 | 27 and 7 | 0 | 0 |
| That, without gathering | 75,000 | 20 | 0 | 2 |
| That, with the old resending | 126,000 | 13 | 0 | 0 |
| And no trading of doors | 160,000 and 197,000 | 11 and 10 | 0 | 0 |

The noise is larger than any one change, so these runs do not show the gain of gathering or of the rule on resending. Unit tests
count the packets and copies that they save. Only the first run of the third row collapsed. In the last row the rate still fell to
65,000 and 94,000 in the second in which a gateway died.

`doors-short`, cut to a quarter, never overloaded its last gateway: the longest wait was 0.7 s before, and 2.5 and 0.7 s after.

With 1,000 processes of one client each, TLS, 380,000 events/s, and 12 of 16 gateways killed:

| Code | Stored of 5.3 million, 5 s after the load | Dials | Shards granted again |
| --- | --- | --- | --- |
| Before | 4.6 | 9,800 | 2,930 |
| After, four runs | 5.3, 3.1, 5.3, 2.1 | 2,100 to 3,200 | 0 |

The two short runs had the highest load averages, 281 and 395, against 179 for the old code.

## Options that we dropped

| Option | Why not |
| --- | --- |
| The door stops reading | Released clients renew on the same connection |
| The door remembers each refused shard and number | A refused repeat can be confirmed by its earlier copy. The client never fills that gap, and the shard would be refused for good |
| A long queue halves the client's window, as in LEDBAT | Written, and taken out before any run. A slow disk looks the same, and there large flights are the cure |
| Measure the quickest answer afresh on each connection | A client that moves during an overload takes the queue for distance |

## Left

Servers are not idle 5 s after a heavy load. They used 2.5 to 3.7 cores then, before and after these changes, and in one run still did
after 17 s. A server's profile showed it filling and sealing runs. The full scenarios have not run on a quiet machine.
