# A repeat is confirmed only once it is compared

## Problem

An inbox has a few checksums for each producer, and not one for each event. It [confirmed the other repeats by their numbers](bugs/producer-that-stops-among-its-repeats-is-not-compared.md),
so a source that took another's id lost events. A trial lost 20 lines, with the exit code 0.

## Options

| Option | Result |
| --- | --- |
| A checksum for each number | It has no bound in the state. Beside the events it would go with each trim |
| Read the stored events back | They may be trimmed, and do not name their producer |
| Refuse every repeat that has no checksum of its own | Tried for 0.6.0. It ends every replay, and `Resume` compares nothing |
| Let the events pass, and fail each wait while any is uncompared | A prototype passed both trials. But a sender that starts midway then stores its later events behind a hole, against "if one is not stored, no later one is" |
| **Leave them unconfirmed if the sender knows its running checksum, and otherwise refuse them** | Chosen. Nothing is stored behind an uncompared event |

`inbox.Compared` is the one rule. The Go client calls it, and the door does for all others. That took a second look-up and its bookkeeping out of Java, Python and TypeScript,
the exception for fresh ids out of Go, and the door's trust in apply's verdict "repeated", which compares only in part.

## A retry without a mark

A caller over HTTP may know no running checksum, and must still be able to send its last call again. So from version 7 the inbox keeps the number at which the last publish began, and the running checksum before it. A sender at
that number takes that checksum for its own, and needs no further rule. Of a call that was partly a repeat only the new part is published, so from version 8 [its head says where the call began](bugs/retry-without-a-mark-is-refused-if-it-began-with-repeats.md).

The inbox keeps [both numbers](bugs/call-without-a-mark-is-refused-at-the-last-ones-first-new-event.md). With the next number they are its checkpoints, and a sender without a mark may begin at any of them, or one event sooner.

A call of a replay that has lost its mark passes for such a retry. So the door [compares a replay](bugs/replay-with-the-look-ups-mark-confirms-events-that-differ.md) at each number from which a sender without one can start.

## How the door says "not yet"

| Option | Against it |
| --- | --- |
| Succeed, with a field that says so | A caller that does not know the field takes it for a confirmation |
| Fail, with the mark in the error | Every client would need errors as its ordinary path |
| **Fail, unless the request has `replay`** | The Java, Python and TypeScript clients of 0.6.0 cannot replay in several calls at version 7 |

## Before version 7

Until the upgrade is finished, the door refuses nothing for want of a comparison unless the request has `replay`, since it cannot compare a retry without a mark, and failovers are common just then. It does set `uncompared`.
At first it made that exception for all callers, and left `uncompared` false where no comparison could ever come. That [lost events](bugs/clients-confirm-uncompared-repeats-during-the-upgrade.md).
A producer with no running checksum, which published before version 6, has repeats confirmed when they reach its latest event. Version 7 [doubts such a producer](bugs/events-that-were-lost-before-version-6-pass-for-repeats.md), unless its id was issued.

A Go producer that resumes such an id has many publishes on their way, so the last one's checksum would not cover its retry, and a failover would stop it.
It therefore begins a running checksum of its own, which the inbox takes over at version 7.

## At a door of 0.6.0

Such a door does not say whether it has compared a repeat. We had guessed that the order of the upgrade steps would keep new clients away from it.
`uncompared` is now optional, so that a client can tell "no" from silence.

| What a client does with silence about repeats | Result |
| --- | --- |
| It leaves them unconfirmed | A healthy producer fails whenever an answer is lost, as happens in a rolling upgrade |
| It waits for a newer door | The same producer stalls |
| It takes numbers from before its opening for uncompared | It misses another process that has published since |
| It asks for the inbox's mark, and compares that with its own | One rule, but it fails a healthy retry under an id with no running checksum |
| **It asks for the next number, since the door has compared the repeats if they end there** | Chosen. It costs one call for each answer with repeats, and only at such a door |

That holds only for a sender that knows its running checksum. One that starts midway is refused when it opens at such a door. If it comes to one later, it needs the inbox's mark, or it stops.
In 0.7.0 the door [could by then have stored the new events of that call](bugs/old-door-stores-new-events-behind-repeats-that-differ.md), so 0.7.1 ends the call at the last repeat.

Release 0.8.0 never runs beside such a door, and has none of this code. Its Java, Python and TypeScript clients refuse a given id until the cluster has version 7.

A retry without a mark stays refused if its call was stored before version 7, or began with repeats and was stored before version 8. Nothing is left to compare it with.

## The Go client of 0.6.0

That client confirms repeats in its own process, from the answer to `FindInbox`, and sends nothing that a door could refuse. These ways to stop it were weighed against its source, and none was built for 0.7.0.

| The door | Against it |
| --- | --- |
| Refuses it the look-up of any id that has events | `Resume` asks the same question, and so does a healthy producer after a lost answer. Every failover would stop those |
| Says that all earlier events are `doubted`, which makes it refuse repeats | `Resume` would work. But a retry is a repeat too, so a failover would still stop it |
| Doubts only the events before the last publish | It has many publishes on their way, so its retry begins before that one |
| Doubts them only when the id has been idle | A source that is restarted at once would still lose events, and a replay from 1, which that release's manual advises, would fail |

We had first written the fault as an assumption, which it is not.

For version 8 the aim was to refuse that client, and keep the one of 0.7.0 working. That needs a difference that a door can see, and a first comparison of the two sources found no usable one.

| Where we looked | Result |
| --- | --- |
| The hello, the look-up, the publish and the ids of calls | They are the same bytes |
| An answer that stops only the earlier one | The three fields that 0.7.0 added can only make it refuse more |
| A frame or a field that only the earlier one cannot read | Both pass over unknown frames, and fail at the same garbled ones. The one field that 0.7.0 dropped is in a message between nodes |
| Datagrams, and the request for a bulletin | They differ, but a client may have neither UDP nor TLS |
| Telling it to ask again in 20 s | 0.6.0 asks within 3.4 s, and 0.7.0 waits. But each failover would stall a producer for 5 s, and a paused client would pass for the later one |
| **A version in the hello, from 0.8.0 on** | Chosen, but alone it also stops 0.7.0 |

So the first fixes tried to make the refusal narrow. We first answered only after a refused publish, which failed the command's last look-up. We then kept the last 2,048 marks of a connection, and refused all other look-ups.
That stopped [programs with many producers](bugs/earlier-go-program-with-many-producers-stops-at-one-fault.md), and [a command whose door had restarted](bugs/earlier-publish-command-fails-after-one-restart-of-its-door.md).
We then noted how far each producer had sent on the connection, and doubted the earlier events in any other answer. That still [stopped a producer of 0.7.0](bugs/producer-of-0.7.0-stops-if-it-changes-its-door-during-a-look-up.md)
that changed its door during a look-up. We had guessed that this would take two faults, but a client also leaves a door that has lost its leader. These ways to keep it going were weighed against the clients' source, and not built.

| The door | Against it |
| --- | --- |
| Gives each connection one plain answer for each producer | A new producer of 0.6.0 needs two, and would lose events whenever it changed its door between them |
| Gives an answer that only an open producer can use | Both pass it to the same function with the same number and epoch. They differ only in the running checksum, whose absence makes 0.6.0 compare less |
| Has the client publish again before it asks | An error either ends the producer or has the look-up repeated. A lower next number ends it or, if it is just the producer's own, needs a number that the look-up does not name |
| Keeps answering a replay that began before `upgrade finish` | It may be one of 0.6.0, whose loss would then outlast the upgrade |
| Confirms repeated publishes itself, so that no running producer asks | After a pushback the client sends one publish at a time, cut anew, and the inbox has no checksum for its end |
| Has the state note which client stored the latest events | It needs a name for the client and a new field in each publish, and lets a process of 0.6.0 reopen its own id |
| Sends an answer whose `oneof` the two releases merge differently | 0.7.0 added no member to any |

### Telling 0.7.0 from 0.6.0

We had looked only for something that the earlier client cannot read. The reverse exists: 0.7.0 knows `Welcome.door_name`, and hangs up if that is not UTF-8, while 0.6.0 passes over it.
And every client repeats the last `Welcome.founding` in its hellos, so a door can leave a mark there for all other doors, with no state and no clock.

The door sends a Welcome with a marked founding, and in the same write one with the true founding and such a name. A client of 0.7.0 or 0.7.1 keeps the mark, connects again, and sends its calls again, as after any broken connection.
An earlier one loses the mark, and reads the refusal that follows. From version 8, this is what a client that names no version gets for a used id, whether that is its own or was issued.

| The look-up | Gets |
| --- | --- |
| Comes on a connection whose hello had the mark | The plain answer |
| Is the first since a publish, and the inbox has come no further than that producer has sent on the connection | The plain answer. Even 0.6.0 then compares all repeats, by its running checksum |
| Is any other | The two Welcomes, and then a refusal that names the cause |

The second row is not needed for 0.7.0. But without it every busy producer's client would connect again at the first failover, just when the doors have the least room for handshakes, and every command of 0.6.0 would fail after it had stored its lines.

A standby whose hello had no mark is dropped in the same way once it has become the active connection. Its Welcomes leave the founding out, or else adopting it would wipe out the mark, and a client with slow look-ups could go round for ever.

A program of 0.7.0 with 60 producers in six clients, half of them named, published, resumed and replayed for 15 s while its connections were cut after 100 ms or 1 s on average or not at all, with and without UDP, and with reads that were 40 ms late.
No producer stopped, and each of about 680,000 events was stored once and in order. A program of 0.6.0 tried other events under a used id 45,503 times, across 285 connections, and had none confirmed.

Such programs of 0.7.0 and 0.7.1 also ran, with TLS and beside 1,200 idle clients, through the roll from 0.7.0, `upgrade finish` and kills of the nodes in turn. In both of two runs no producer stopped, and every event was stored once.
In the first, four other tests shared the two cores, and 3 of 18 leases were lost at some time in it. In the second, which had the cores to itself, none was.

| A worker of 0.7.0 with a lease of 2 s opens a used id, with TLS | That takes | Its slowest append |
| --- | --- | --- |
| With UDP | 17 to 24 ms | 29 ms |
| Without, so that it has a standby | 62 to 83 ms | 81 ms |
| With UDP, beside 2,400 clients at two gateways | 12 to 16 ms | 60 ms |
| Without, likewise | 65 to 114 ms | 102 ms |

Each row is four workers in one run, and none lost its lease.

### What remains

Two losses with a client of 0.6.0 remain a known issue. Each also needs other events under numbers that are taken, which the manual forbids.

- Two of its producers use one id at the same time. Their publishes and look-ups are the same bytes, so one can take the answer that the other has earned. Only dropping the second row would end that, at the cost above.
- It keeps the mark if its connection ends, or it writes a hello, between the two Welcomes. That [did happen](bugs/program-of-0.6.0-that-retries-keeps-the-mark-of-0.7.0.md) while every refusal sent them, so a connection now gets them only once.
  Nothing that only 0.7.0 sends could prove more, since that client reads no further. A second round with another mark would make it far rarer still, but would double the connections that 0.7.0 drops in a failover, and was not built.

A marked client is refused as a stranger by a door of 0.7.0, which it meets only if a recovery takes the cluster back to version 7 and the nodes are then downgraded. It must then be restarted.
