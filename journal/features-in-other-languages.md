# Each feature through each interface, and pushed pages for Python and TypeScript

## Problem

Publishing, subjects, inboxes and pushed reads had been timed only in Go. `bench/features` gives one caller the same jobs through five interfaces, at a gateway with no TLS.
These are single runs with `-scale 0.5`, on ten cores of a machine whose other cores were busy. Runs of the same code differ by up to 1.5 times.

| 1,000 events/s, of 200 bytes | Publish | Append with subjects | Read | Feed | Group | Read an inbox into shards |
| --- | --- | --- | --- | --- | --- | --- |
| Go | 1,176 | 1,134 | 1,844 | 799 | 1,063 | 1,003 |
| Python | 301 | 225 | 209 | 203 | 205 | 101 |
| TypeScript | 317 | 435 | 228 | 244 | 216 | 134 |
| HTTP with JSON | 211 | | 139 | 129 | | |
| The command, with `--json` | 1,032 | 1,028 | 385 | 334 | | |

| MB/s, in events of 100 kB | Publish | Append with subjects | Read | Feed | Group | Read an inbox into shards |
| --- | --- | --- | --- | --- | --- | --- |
| Go | 482 | 472 | 485 | 479 | 405 | 328 |
| Python | 127 | 289 | 190 | 202 | 180 | 152 |
| TypeScript | 93 | 232 | 142 | 145 | 134 | 127 |
| HTTP with JSON | 70 | | 86 | 149 | | |
| The command, with `--json` | 311 | 365 | 218 | 159 | | |

One publish took 0.9 ms in Go, 2.1 in Python, 2.5 in TypeScript, 1.3 over HTTP and 28 as a command. A lookup of a subject took 0.8, 2.2, 3.2, 4.0 and 28. A follower got an event 1.1 ms after it was
sent in Go, 4.0 in Python and 5.4 in TypeScript.

So the worst gaps were inboxes and reads, at 8 to 10 times, and both are a stream's read. We expected decoding to be the cause. But a TypeScript feed was idle for more than half of its time:
it waited in turn for the server, the door and itself. Making an event costs Python about 1.5 µs, which bounds it near 650,000/s.

## Options for a stream

| Option | Verdict |
| --- | --- |
| Ask for several ranges of numbers at once | Wrong. A later range cannot carry the mark of the page before it, so a recovery between the two would go unseen |
| Ask for one page ahead | Overlaps the work, and does nothing for a follower or at a distance |
| Always use the gRPC call `Follow` | Its stream has no headers, and 30 s between idle pages, so choosing a door and reporting errors would be written twice. A slow reader would hold megabytes of old pages |
| **Use `Follow` for a while, between ordinary reads** | Chosen. It is the rule of [pushes in Go](pushing-pages.md): anything may end one, and the reader then asks again |

A reader opens the stream only after a page that had events, and that came and was handled within 250 ms. So idle followers, slow readers and slow links poll as before, and waste nothing.
It drops the stream after a slow page, half a second of silence, or 3 s. No message changed, and it works with a door of an earlier release.
The door's `Follow` now has the server push too. Its window doubles with what the caller has taken, and its pages count in half of the door's budget.

A feed's next position is known only from a page, so it asks for one page ahead while it is behind. That page is dropped if the reader took over 250 ms, and it never says "caught up", since the reader may have appended
meanwhile. A group's pages are sized by when they are asked for, so it asks for none ahead.

## Results

Two runs each, in turn.

| | Python before | After | TypeScript before | After | From |
| --- | --- | --- | --- | --- | --- |
| Read, 1,000/s | 227, 206 | 562, 625 | 239, 226 | 318, 457 | Pushes, and in Python cheaper events |
| Read, MB/s | 173, 166 | 570, 511 | 117, 133 | 397, 380 | Pushes |
| A follower's delay, ms | 4.9, 4.5 | 2.0, 2.1 | 6.1, 5.3 | 2.1, 2.3 | Pushes |
| Feed, 1,000/s | 230, 190 | 296, 303 | 270, 258 | 222, 352 | The early page. Cheaper events alone gave nothing that showed |
| Inbox, 1,000/s | 116, 99 | 133, 178 | 117, 152 | 151, 172 | Fewer calls for each item in Python. Pushes alone gave 103 and 146 |
| Append with subjects, 1,000/s | 221, 225 | 378, 326 | 437, 412 | 369, 501 | The same calls. TypeScript did not change |

With a round trip of 30 ms, in one run, Python's read went from 84,000 to 204,000 events/s, beside Go's 264,000. Its follower's delay went from 38 to 25 ms, beside 22.

Eight followers and feeds, quick and slow, each got 264,900 events once and in order, while each of three servers was killed and then paused. A follower waited at most 1.1 s.

## What is left

- **Reading an inbox is still 6 to 7 times slower than in Go.** The profiles are flat: the handler, the checks and the coding are each called for every event. Only a handler that takes a page would change that.
- **Publishing is 3 to 5 times slower,** since one call is on its way at a time. We tried calls of 2 MiB in place of 1. In one noisy run they gained nothing nearby, and feeds of those events were half as fast, so we went back.
- **Groups are 4 to 5 times slower,** and so are feeds of large events, which the early page did not help.

## Appends, measured again

One Python worker sent to 1,000 shards over TLS, in turn with the client of 038032ff. On the same ten cores, with 0.1 to 1.2% of steal time, it stored 521,000, 446,000 and 331,000 events/s, against
412,000, 238,000 and 133,000. Both fell as the machine's other cores got busier.

With 420 workers of a dozen events a second, four gateways took 302 µs for an event from Python, 327 from TypeScript, and 122 from Go. At so low a rate most of that is waking up, so only the ratio of about 2.5 carries over.
