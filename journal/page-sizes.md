# Pages that a recalled consumer can finish

## Problem

A recalled share has one lease to finish its page and save. A page held 1 MiB, which is 5,000 to 50,000 events. At 1 to 5 ms an event it outlasted
the 10 s, the share was revoked, and the next holder handled thousands of events again, though nobody had failed.

| Option | Why not |
| --- | --- |
| A fixed, smaller page | Right for one speed only. 100 events bound a share to 100 for each commit, and still repeat at 100 ms an event |
| Extend a recall while the session renews | A stuck handler would keep its share for good |
| Each client times its handler and sends a limit | The same rule in three languages, and nothing for HTTP callers or released clients |
| **The position carries the last page's size and time** | Chosen. Any server works out the next size from it, and no client changes |

The position grows from 114 to 124 of a cursor's 128 bytes. The time includes the save and the network, which errs toward smaller pages.
A page aims at a third of the lease, so a handler can become nearly three times slower within one page. It grows at most fourfold, because a few events
say little about the next thousand. A new token starts at one event, so a fast consumer needs eight pages to reach 1 MiB. That start has a second use:
a share that fails again and again comes to rest just before the event that it cannot handle, where `group peek` shows it.

The known weakness is a handler with a fixed cost of more than a third of the lease for each page. It looks like a slow one, and gets one event at a time.
Telling the two apart takes a trial with a larger page, which is the very thing that repeats events if the handler is slow. Such a consumer sets `MaxEvents`.
Rounding down at first made that true from a sixth of the lease on, as [the simulation](wider-search.md) found. A page that had time to spare is now followed by one with at least one more event.

At 5 ms an event and 9,600 events, with a second consumer joining, pages went 1, 4, 16, 64, 256 and then stayed between 250 and 590 on a busy machine, and no event came twice.
With a server or storage node killed or paused 24 times, a handover each time and about 60,000 events/s, 1,664,500 events came once each (`TestAGroupNeitherSkipsNorRepeatsWhileNodesFail`, one run).

## Ending a page at any event

A position could lie only between bundles, or between the spans of a run. The first idea was a limit in the storage node. But a remote node does not know which
streams have the prefix, so with a limit of one it would pass one foreign event for each call. The node now tells where each stretch begins, and the server cuts.
A page that would end inside a bundle ends before it. If that leaves nothing, the bundle is read in the order of its streams, which has places inside it.

## Three silent skips

- **Trims before a share's first save.** A fresh share took the present as the index before which trims are not missed. It now takes the group's creation.
- **An own empty position.** Go cannot tell a nil `Position` from none, so `PagesFrom` takes the position as an argument. Removing the field would have found every
  affected program at compile time, but would also have broken those whose database is never emptied. It was first only deprecated, so programs that did not change still had the fault.
  Its type is now `any`: an interface that holds a nil slice is not nil, so `PageOptions{Position: p}` still compiles and means the beginning. A program that passed an empty position
  to mean the group's now repeats events, and skips none. A program that is not rebuilt cannot be helped: its client sends the group's position, exactly as one with no position of its own does.
- **Old and new splits in one feed.** The service does not know a plain feed's other shares, so it cannot see a mix. Giving an old position the streams of both splits
  never skips, but then a feed of only old positions gets most events twice. Changing the split at one log index moves streams between shares, and cannot agree with
  both kinds of released position. So the split is now part of what a caller states, like the prefix, and a position of the other kind is refused. These were reasoned, not built.
