# A dry run widened the consent of all who shared its key

## Found by

It was a known issue, which an independent reading of the code had found.

## How it showed

One operator listed a loss. The loss grew, and another listed it with the same key. The first one's `set accept-loss --accept-risk` then gave up all that the second had seen.

## Cause

The leader kept one list for each key, and the request did not say which list its caller had read.

## Fix

From version 6 on, a dry run's answer has a number, its **listing**, which changes whenever the key is shown more than the time before. The command prints it as `--listing N`, and the Go client
remembers it. A request that names an earlier listing is refused.

A request that names none is taken only if every list that has been shown since the last accepted loss covers what it gives up. Our first form knew those lists only in the leader's memory, and
its test showed that an election between the two dry runs brought the fault back. So each dry run now commits a digest of its list, and a new leader must have shown that same list itself.

Always demanding the number would have been simpler, but would have stopped every existing procedure, though nearly all have only one list.

## Cost

An operator who has seen the loss grow must add `--listing`. A dry run that lists something commits one more entry, and the state keeps up to 64 digests. A cluster of version 5 has only the list for each key.

## Test

`TestADryRunWidensNoConsentOfOthersWhoShareItsKey` and `TestANewLeaderGivesUpNothingThatItHasNotListed` in `internal/server`.
