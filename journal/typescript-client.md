# The TypeScript client

Over gRPC, each user had to write the rules for a client again, and one shard took 300 appends a second. The package follows the
design of [the Python client](python-client.md) and passes the same conformance suite. This entry has what differs in Node.js.

## The transport

| Option | For | Against |
| --- | --- | --- |
| `node:http2` and our own framing | Only one dependency | It would be a gRPC client of our own to maintain |
| `@grpc/grpc-js` | It is the official one | Callbacks, and a second Protobuf library comes with it |
| Connect with Protobuf-ES (chosen) | Three packages with no dependencies of their own, typed calls, and the server's family | Its encoder is plain JavaScript |

Only the third was built. It passed the target twelve times over, so we wrote no encoder. The stubs are generated at each build and
cannot fall behind the `.proto`. Reading Connect's source changed two things:

- It reports a reply that breaks off with statuses of its own, `INVALID_ARGUMENT` among them. So a status counts as a refusal only
  if the door sent it.
- It has no limit on a handshake, and its check of an idle connection can wait for ever on a cancelled ping. Our first version used
  those pings with a timer on top. Now pings are off, and a call replaces a connection that has answered nothing for 10 s.

## Speed

`go run ./internal/web/bench -gateway -drivers 'node clients/typescript/dist/test/driver.js'` sends 500,000 events of 200 B to one
shard, one event a call, through a gateway and three servers. We ran it twice on 32 shared cores, at load averages of about 25 and 10.

| Client | Events a second | The gateway's CPU for an event |
| --- | --- | --- |
| Go | 1,600,000 and 1,770,000 | 0.56 and 0.58 µs |
| TypeScript, four timings | 610,000 to 769,000 | 1.32 to 1.68 µs |
| TypeScript, with a batch for each `send` | 43,000 and 52,000 | 2.84 and 2.88 µs |

Joining the sends that gather between two requests is thus worth about 15 times. Sends to many different shards cannot be joined,
so expect the last row's rate from one process there; we did not time that case.

Merging releases matters as much. With one command for each, handing over blocks of 4,096 shards caused 3,457 revokes. With merging
it causes none.

## `send` numbers its events before it waits

In Python, `send` waits for room and then numbers the events, so that a cancelled call has sent nothing. A promise cannot be
cancelled, and callers often start several before they await one. So here a call copies and numbers its events at once, and then waits,
as a Node.js stream's `write` does. The order is that of the calls with no lock, and `flush` and `release` cover every earlier call.

The price is that a caller who never awaits is not held back. At 1 GiB the lease is released, and its earlier appends are flushed.
Refusing only that append was the other option, but a later one could then be stored with a cursor that skips it.

## Renewals and the event loop

Sessions, appends and reads each have their own connection. But a loop that awaits only resolved promises never lets a timer fire.
So `send`, `flush` and `read` give the event loop a turn after 2 ms. It costs nothing that we could measure: 785,000 events a second
without, and 769,000 with.

We expected the suite's flood to fail without those turns. It passed, because a fast sender fills the window and has to wait. The
danger is a slow sender, which takes longer than a lease to fill it. `test/live.ts` has that case, and it does fail without them.

Renewing from a worker thread would survive a blocked loop. We did not do it: a stuck process would then keep its shards for ever.

## The clock

Node.js has no `CLOCK_BOOTTIME`, and on Linux `performance.now` stands still while the machine sleeps. `os.uptime` reads a file for
each call, in steps of 10 ms. So the clock adds each forward jump of the wall clock to the monotonic one. A false jump only suspends the
leases until the next renewal. This is tested with injected clocks, and not on a machine that really slept.

## Types

A check of the installed package with TypeScript 5.4 failed inside the dependencies' declarations, which ours imported. Internal
declarations are now stripped, and the checks compile a project against the tarball without `skipLibCheck`.

## A trial with real processes

Three workers wrote to 16 shards with 3 s leases while a fourth process followed the feed. Each of three servers and a gateway was
paused for 3.5 s in turn. Then one worker was paused for 4 s and another killed, and then two of the nodes were killed. The feed gave
1,453,400 events with no gap, repeat or falling token, and each of 7,267 confirmed flushes was there under its own token.

## Its own HTTP/2 sessions

In the audit, both workers died about 65 s after a reconnection, of an `error` event with no listener. Connect's session manager answers a GOAWAY on an idle session by destroying it with an
error, and removes its listener if a call or its idle timer comes before the event does. A listener added through a stream would not cover a session that is still connecting,
so the client now keeps its sessions itself. A test with a call right behind the GOAWAY gave the audit's error. Python is not exposed: gRPC reports a connection's failure only through a call.
