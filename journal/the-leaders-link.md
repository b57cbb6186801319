# Taking feeds and windows off the leader's link

## The problem

With a machine of 8 cores for each server, fd096692 [kept up with 800,000 events/s](scheduling-merges.md) and not with a million. The leader's link was full at 215 MB/s each way, with round trips of 20 to 26 ms.
Two loads on it were needless. The leader sent a group's feed, which took 1.7 to 2.0 cores and 60 MB/s, while each follower spent under 0.2 of a core on feeds.
And it copied each window's run, which is 96 bytes an event. About four of those copies were always waiting for the network, and it came to hold 77 windows with two cores idle.

## Feeds

A server says that it lags for 2 s after any commit that took it 30 ms to apply. A door then ends the pushes there, and their readers ask again at a server that does not lag. Followers that sort and merge have such moments, and the leader has fewer.
Nothing ever moved a push off the leader, and a push lasts for as long as its feed is behind. So the shares gathered there. We read this from the code and the profiles, since no metric counts a server's lagging.

| Option | Why or why not |
| --- | --- |
| Never send a feed to the leader while a follower serves | A follower whose disk hangs also serves, and says only that it lags |
| Only end a push at the leader once a follower is well | It needs no new message. But busy followers may lag all the time, and each moment's lag would still move every push |
| Raise the 30 ms | Short reads and live feeds need it |
| **A server says whether it lags only by moments, and a door reconsiders each feed's push** | Chosen. A feed that is behind ignores such a lag. Its push ends, after a second at the earliest, once the door would choose another server |

A server that is slow, is over a second behind or has a disk that hangs still loses its feeds. A reader at the leader's own idle door stays there, since passing on a follower's pages would cross the link twice.
The new word is sent from version 8 on. Until then a push returns only to a follower that does not lag at all.

## Windows

| Option | Why or why not |
| --- | --- |
| Any late node sorts a window that a peer offers | Followers that are late for lack of cores would each sort everything. And two sorts would make a majority for a seal with no check of either |
| The leader always sorts | It costs 0.9 of a core at a million events/s, and [the leader's cores matter most](sparing-the-leader.md) while its link has room |
| **A late leader sorts in place of the fetch** | Chosen. It keeps the result only if that has the size and checksum of the peer's run, and otherwise fetches. Every check that follows a fetch follows this too |

The leader is late once it lacks more than three runs that peers offer, which at 500,000 events/s takes about 4 s. It then sorts up to three windows at once, and fetches others beside them.
It does so only with 8 cores or more, and not while it is rated slow or its disk is full. No message, format or rule of deletion changed.

## Measured

These are single runs, on other machines each, whose rate rose from 800,000 to 1.2 million events/s in three minutes. The later one has both changes, and its leader's link carried more, so they do not show what either gains by itself.

| | fd096692 | 4ba3d35c, with the merger's uploads taken out |
| --- | --- | --- |
| The leader's cores for feeds | 1.7 to 2.0 | 0.02 |
| The leader's most unsealed windows | 78 | 25 |
| Appends in the last minute, events/s | 670,000 to 920,000, under the brake | 1.2 million, with a mean wait of 72 to 118 ms |
| The group's lag at 800,000 events/s, s | 0.2 to 6 | 0.1 to 0.6 |
| After 20 s at 900,000 and 40 s at a million | 19 | 18 |
| At the end | 38, and falling under the brake | **79, and rising** |

**The target is still missed.** At 1.2 million the runs that wait for a merge rose from about 130 to over 200 in a minute, and the group read well under half of what was written.

## What is left

- **A busy follower serves a feed more slowly than the leader did.** In the last minute's profile the feed ran at one follower alone, which gave it 0.45 of a core. Of its pages, about three waited for a turn and two for the state's lock.
  A push stayed at its follower, so nothing spread the shares again once they had gathered. [Both were changed later](bugs/shares-that-are-behind-gather-at-one-follower.md).
- The leader still fetches until it is late, so its link stays nearly full at a rate that it just keeps up with.
- A follower's checks wait for the network too. The followers held up to 23 windows.
