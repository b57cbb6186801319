# The Python client, and one suite for every client

Each Python user had to copy and maintain the lease rules from an example. That example sent one `Release` for each lease, so handing over
one block caused 1,429 revokes. One failing handler ended the process, and a shard got 300 appends a second.

## Choices

| Question | Chosen | Otherwise |
| --- | --- | --- |
| Threads or asyncio | asyncio: a block has thousands of handlers, and a session's state needs no locks | Threads would suit blocking sources, but thousands of them do not fit. A handler must use `asyncio.to_thread` |
| Transport | `grpcio` and `protobuf`, the only dependencies | The standard library has no HTTP/2, and so no stream. Wrapping the Go client would need a wheel for each platform |
| Generated code | Made when the wheel is built, which also sets the least `protobuf` version | A committed copy goes stale with each change to the `.proto` |
| Appends | Sends that gather before the next request are joined into one batch, with the last cursor | A batch for each send costs a message in Python and a head in the log. Joining only makes more of them atomic, and a batch never changes once sent |
| After push-back or silence | Send everything unanswered again, in order, on a new stream | The Go client paces each lease by itself. That is better under a partial overload, and much more code |
| Renewals | A connection of their own, and a new number for each try. Senders yield the event loop every 2 ms | The example resent one renewal and counted from its first copy, so after an outage the first confirmation was worth nothing |
| Commands | Whatever gathers while one is on its way goes into the next, up to 4,096 leases | See above |

With one event of 200 B in each call, one shard took 407,000 to 510,000 events a second from Python, and 1.3 to 1.9 million from Go in the
same runs. The target was 50,000. The machine was shared, with load averages of 16 to 130 on 32 cores.

## The conformance suite

The suite is in Go, where the cluster and its faults are, and each language supplies a driver of about 130 lines. Faults are made by a proxy that
knows only bytes, since the Go client speaks another protocol. A driver steps its client's clock, and signals pause it.

Both clients passed at the first run, which proved little, so we planted five bugs in the Python client:

| Planted | Caught by |
| --- | --- |
| Count the lease from the reply | `ALateReplyExtendsNothing` |
| Take an unanswered append of a lost lease for not stored | `ALostLeaseSettlesItsAppends` |
| Ignore a backward step of the clock | `AClockStepSuspendsAndARenewalResumes` |
| Forget what was in flight when a stream breaks | `LostRepliesStoreOnce`, which then never ends |
| One `Release` for each lease | Nothing at first: over loopback, 4,096 calls fit into a lease. With 5 ms added to each reply, `ABlockIsHandedOverWithNoRevoke` counts 3,393 revokes |

The suite steps clocks, and does not run them at a wrong rate.
