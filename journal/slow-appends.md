# Explaining a slow append

## Problem

Two servers were paused for 1.5 s, and no client logged a line. Six busy readers tripled an append's wait, and no metric counted reads.

## Choices

| Question | Chosen | Others, which were not built |
| --- | --- | --- |
| What is timed | A bundle, with two more readings of the clock. All its appends count with the first one's times | Each append, which is a reading for each of 500,000 a second, to correct an error of under a millisecond |
| The stages | The three that a door sees by itself | The leader's sync and apply apart. That needs a new field in each answer, and `log_sync_seconds` already tells the two apart |
| What is logged | The slowest append of a second, with a count of the slow ones | Each slow one, which floods the log just when the door is busiest |
| The shard | Its id, beside the client's address and key | Its name, which a gateway would have to ask a slow leader for |
| Where reads are counted | At the server, for each page | At the door, which does not see the size of a compressed page or of payloads that it fetches later |
| A client's hook | Hears of each stored batch, once the client's lock is free | A wrapper around each call, which misses `send`, and so most of a busy worker's appends |

A door does not see the time before it has read an append. So a paused door, or a slow network to it, shows only in the hook.

## Cost

One run of the customer's scenario, cut down to 2,000 workers and 40,000 events a second with TLS, filled three shared cores. In the three servers' profiles, the stages, the log and the counting of reads had 0.07 s of 41.7 s,
which is 0.17% where 1% was allowed. That is seven samples, so it is rough. A busier door has more appends in each bundle, and so should pay less. The full load was not profiled, nor a client with a hook.

The examples for OpenTelemetry were run once against its SDKs for Go, Python and Node.js. Java's was not run.
