# A leader whose own link crawled kept the lead

## Found by

An independent test of [the fix for large appends on slow links](one-large-append-on-slow-server-links-never-ends.md),
on real processes.

## How it showed

Only the leader's link was limited, to 800 kbit/s. Behind one append of 3 MB, an append of one byte waited for over 25
s, though both followers were sound. Before that fix the leader gave way in 3 to 5 s. b4c77bc stalled too, in four runs
of five.

## Cause

An entry that gains 16 KiB in 10 s counted as progress, with no bound on the whole transfer.

## Fix

An arriving entry now excuses a standstill for 3 s, and one more second for each 256 KiB that has come. After that the
leader steps down, if the others are a majority without it.

It cannot know whether their links are better. So for ten minutes its replies to heartbeats say that it crawled, and a
successor does not count it among those who could do better. Once half of the voters have tried, the leader stays until
its entry has arrived. A leader that has itself committed 256 KiB at once in good time ignores those reports, once in ten
minutes, since it has shown that not all links are slow. One that is elected again with no other leader between stays too: at
1 Mbit/s on all links, a first version had the same server give way and win again, over and over. A leader may step down at any time, so no rule of safety changed.

Doubling the allowance for each successor was not built. Every election starts the entry again, and the first
successor already shows that the others are no better.

With the leader's link at 400, 800 and 2,000 kbit/s, the small append waited 3.3 to 6.2 s in nine runs.

## Cost

If all links carry under 256 KiB/s to each follower, a large append costs one needless election in ten minutes among three
servers, and is sent once more. A leader whose link is just above that rate still holds other appends up for as long as 19 s
behind 4 MiB. The report is a new flag, which is set only from cluster version 4.

## Test

`TestALeaderWhoseLinkCrawlsGivesWay`, `TestASuccessorThatWasQuickGivesWayInTurn`,
`TestALeaderStaysIfNoOtherWasElectedWhenItGaveWay` and `TestAnEntryArrivesIfAllLinksAreSlow` in
`internal/authority/consensus`. `TestALeaderGivesWayIfItsEntryAlwaysStartsAgain` had required the very fault, a leader that stays for 20 s
at 16 KiB/s. It now first lets another leader crawl, and is otherwise unchanged.
