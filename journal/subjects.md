# How a subject travels

## The problem

A parcel-tracking system was built on 038032ff as a new user would build it. Finding one parcel's 25 events in a shard of 2 million read 383 MB at the
client, and took 3.2 s. A stream for each parcel would have reached the limit of 67 million streams in 14 days. So an event needs a subject that the servers can see.
Events without one, which are the main job, must cost nothing more.

An event's bytes are copied by some twenty pieces of code: bundles, windows, sorting, merging, repairs, rebuilt bundles, backups, two protocols between nodes, and packed
pages, whose payloads the server never sees. Any of them could drop a new field in silence.

## Options

| Layout | An event without a subject costs | Code that must change | Fault |
| --- | --- | --- | --- |
| A second length before each event | 1 byte, and a new version of each format | All twenty | Two parsers of each format for good |
| A flag for each bundle or block, and a column of subjects | Nothing | All twenty | Merging mixes blocks of both kinds, and the column must be split and joined with the events |
| A magic prefix inside the payload | A comparison at the door | None in storage | Stored payloads may begin with any bytes, so old events could be misread, and the door would have to rewrite others |
| **The subject before the payload, and its length in the size's high bits** | Nothing | The seven places that code a size | Two more bytes in a bundle for an event that has one |

An event has at most 2^20 + 255 bytes, so bits 21 to 28 of its size were always 0. `run.Event.Data` stays all of the bytes, so every piece of code that counts, clones or
compares them is right as it is. Runs code a size as the difference from the last one, so subjects of equal length add nothing to the heads there. An earlier release finds such a size
too large and refuses the data, where it would have misread the magic prefix.

The tallies and the digests add the subject's length to each event's hash. A copy that loses it therefore fails the check of its run, and hashes of events without one are unchanged.

## What it costs

`bench/inbox` on 32 cores sent 500,000 events/s over 200 TLS connections, with and without a subject of 12 bytes that was drawn from 100 million. There was no index yet.

| Three runs each | Servers' CPU for an event | Bytes in runs | p99 |
| --- | --- | --- | --- |
| No subject | 19.2, 18.4, 17.1 µs | 57.6 | 19.6, 16.4, 23.6 ms |
| A subject on each | 17.9, 18.1, 17.2 µs | 62.7, which is 9% more | 15.5, 15.6, 21.6 ms |

The host stole 2 to 5 s of CPU in the first two rounds, and 20 to 24 s in the third.

## Smaller decisions

- **A subject is text, checked at the door.** It appears in JSON and in protobuf strings, where one invalid byte would make every reader of that page fail for good.
  A carriage return from a CSV file is refused too, since nobody would find that parcel again.
- **An empty `--subject` is refused.** An unset shell variable would otherwise print every parcel.
- **Requests have a list of subjects beside the list of events,** and no new message for an event. Existing callers and the fast parsers stay as they are.
- **The clients check the cluster's version.** Protobuf drops unknown fields, so a door of 038032ff would store the event without its subject, and say "stored".
  Python and TypeScript learn the version from the status, and Go from the welcome. That left out Go's reads: against a real 038032ff, `read --subject` printed every event.
  A read or a feed of one subject now fails at an event that has none.
- **A feed's position covers its subject,** through the checksum that already covered its prefix. A position of one parcel would otherwise skip all others.
- **`last` with a subject is refused.** A scan would have to read the whole stream before its first page.

The hand-written JSON coder of pages left the subject out at first. The test that compares it with `protojson` caught that.
