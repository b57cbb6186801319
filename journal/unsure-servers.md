# How an unsure server is kept from counting, and how it becomes sure

## Problem

Raft assumes that a disk never goes back. On v3.7.0 this was reproduced: A and B commit an entry, A stops,
B is wiped, B elects the lagging C, and the entry vanishes without an error. Two simple rules had failed
already. Hearing only a majority of the others lost a commit when two of five rolled back, and abstaining up
to the highest term heard, plus one, gave two leaders in one term. This file is about building the rule that
remained. `unsure-model.md` is about checking it.

## Catching up without counting

An unsure server marks its replies with its boot nonce. The leader lowers each such acknowledgement to its
own commit index, so Raft's flow control works and no commit can follow from it. It also strips the reply's
ReadIndex round, and leaves the server out of its own check for a quorum.

## Forgetting the old progress

| Option | Cost |
| --- | --- |
| Move to a new term | An election for every reboot of a follower; doors resend all that is in flight. |
| Remove and add the member, in memory only | With four voters or two, the smaller group in between could commit. |
| **The same, with a stand-in voter that acknowledges nothing** | Four local calls. In the tests' made-up time, commits stop for at most 5 ms and the term stays. |

The leader does this for each new nonce, and whenever a member refuses an entry that it once acknowledged.
So a late acknowledgement from the member's former run cannot wedge it.

## Where we departed from the first design

- **The nonce is not in the log.** The leader appends an empty entry after hearing the nonce, and names its
  index in heartbeats. A nonce inside an entry would be missed by a server that catches up by snapshot.
- **There is no log floor.** With no leader, every unsure server copies the freshest log before it is sure, not
  only one that knows its disk is bad. Its own log is then the floor. A stored floor can name an entry
  that was never committed and is later overwritten everywhere, and the server could then vote for nobody.
- **The census has two rounds.** With one, a follower can answer just before an entry reaches it; the leader
  then commits with the lost acknowledgement, crashes before its own sync, and answers without the entry.
- **Known loss waits for an operator.** The witness also holds the last committed entry, and reports pass it on. If the
  freshest log lacks it, or a majority of the voters know that they have lost writes, the census does not end. See
  [the bugs that led to this](bugs/two-empty-disks-and-a-lagging-server-reuse-numbers.md).
- **So does a possible loss.** If a witness knows of an entry that no log has, the census [does not end](bugs/witness-misses-the-last-append.md) while that server and those without a witness are a majority.
- **The census hears more than the log's voters.** An old log has [an old list of members](bugs/two-old-disks-of-five-bring-back-the-old-members.md).
- **A removed server's id is retired,** since [an old disk cannot know that it came back](bugs/reused-id-is-not-heard.md).
- **A vouch does not skip the copy.** It only [does without what no disk has](bugs/vouch-during-the-copy-drops-the-freshest-log.md).
- **A vouch makes the term leap,** so that [the history that it gives up](bugs/given-up-history-overwrites-the-new-one.md) is never the fresher one.
- **The witness names the next run before that run writes.** Otherwise a crash between a run's first write and
  its witness would make a good disk look old.
- **A snapshot records a term in which it was known to be committed.** Its receiver adopts that term, or it could
  report the commit to an older leader that does not have the entry.

## Bugs found

- The census kept only the terms of its deciding round. The Spin model found two leaders in one term with five
  servers: a candidate reports its term in the first round, wins, and is wiped before the second. Every term
  heard is now adopted at once.
- A sure server said that an unsure one was "not answering", because the census stopped asking those who had answered.

## Limits

- A newly founded cluster needs every founding member up once: a founded disk looks like any old copy of it.
- If every copy of an entry is rolled back and every witness is gone too, nothing can notice.
- Disks from before a change of members form the earlier cluster if their witnesses are gone, no config names a newer
  server, and none reaches them during the census. They then have all the inputs that they had after a power cut at that time.
- After a vouch that lost entries, a server that still has them stops with an error rather than follow.
