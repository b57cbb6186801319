# One round a millisecond

## Problem

A round is one proposal of the leader, with its messages, syncs and applies. The leader began one for each bundle, so rounds ran as often as
the doors and the machine allowed: about 3,000 a second, at 25,000 events/s as at 250,000. A profile gave them 2 to 3 cores at either rate, which is 0.7 ms for each.
Most of that is waking threads on a virtual machine, and does not depend on what the round holds. CPU that was saved elsewhere went on more rounds.

The roofline for `harborline-shared` is about 6 µs an event. Of that, 1,000 rounds a second and their bytes are 1.7, the door 1.4, apply and the index 0.5,
sorting and checking 1.9, and readers 0.7.

## Options

| Option | Verdict |
| --- | --- |
| Doors space their bundles further apart | The rounds still grow with the number of doors, and renewals and commands have their own |
| One round at a time | The rate then follows the disk. A quick one saves nothing, and a far follower costs each append half a round trip more |
| A fixed period, by a timer | A caller who waits for each answer gets one append a millisecond, and each round wakes one more thread |
| **The first entry after a gap begins the round, while the load is steady** | Chosen |

Under load no timer fires, since an arrival ends each wait. A kernel timer is moved with each round, and ends the wait only if nothing has come for two gaps.

**Telling a steady load from callers who wait.** Both give rounds that follow each other closely. The difference shows only once a round is held:
callers who wait send nothing more. So the leader tries after 16 close rounds, and doubles that number each time that the timer has to end the wait at once.
A lone caller is thus held 5 times in its first 1,000 appends, and later once in 4,096.

**Commits.** While rounds are spaced, the next one carries the commit, so a round has four messages and not eight. Followers apply up to one gap later.
When the load pauses, a heartbeat brings the last commit.

**Sending.** Whichever goroutine ran the core now writes the messages, after it has let go of the lock, and only as far as the socket takes them at once.
The connection's own goroutine gets the rest, and all that must be read from the disk or is over 128 KiB.

**Barriers.** A follower's barrier took six messages and two round trips. With three voters, the leader and the asker are a majority, so the request now names
its term and is answered at once. A far follower also begins a barrier at each tick, where it used to wait for the one under way.

## What failed

- The first version held rounds on a clock that had stopped, until a follower's nudge lent it time. `TestFailoverGaps` found a gap of 139 ms. The spacing now ends
  when the clock gives the same reading twice.
