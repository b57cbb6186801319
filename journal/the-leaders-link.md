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

## What is left

- Only unit tests had shown either change when this was written. What each gains by itself at full size is not known.
- The leader still fetches until it is late, so its link stays nearly full at a rate that it just keeps up with.
- A follower's checks wait for the network too. One follower held 41 windows in that run.
