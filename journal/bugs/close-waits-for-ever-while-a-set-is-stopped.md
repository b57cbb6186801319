# A close waited for ever while a set was stopped

## Found by

An independent test of the clients in other languages.

## How it showed

A worker sent an event while its storage set was down, and closed its client. That did not return in Java, Python or TypeScript. Go's `Work` had the same rule once its context had ended.

## Cause

A shutdown gave up only if renewals failed, and they do not need the set.

## Fix

A shutdown is judged by its own progress. It gives up once no append has been stored for 10 s and for a lease time. An append that may still be crossing a slow link counts as progress, until the door refuses it.

## Cost

A close during a longer outage of a set now fails, with an unknown outcome, where it would have succeeded once the set was back.

## Test

`ACloseGivesUpOnAStoppedSet` in clients/conformance, for all four clients.
