# `Settle` forgot tokens after an adoption of streams with events was undone

## Found by

An independent test of the core. It was never released.

## How it showed

With two sets, 32 tokens were settled before and after their pool was deleted. For about half, a confirmed save then counted as not stored, or the outcome was unknown.

## Cause

Two fixes did not fit together. [One](settle-denies-saves-after-an-adopting-pool-is-deleted.md) asked the other sets only about a stream that had no event yet, since no other could leave a pool. The second let such a stream leave.

## Fix

A deletion that forgets such a stream's stay in another set raises the floor of tokens to that stream's. For a token up to that floor, all sets are searched if the stream's own leave any doubt. The first attempt searched all sets for any token, which let one stopped set delay settling in clusters that never delete a pool. No Spin model has pools.

## Cost

It is a rule of apply of version 6. Tokens can jump after such a deletion, as after any other. A stopped set can delay the settling of an old token from before a deletion, and a loss that was accepted there can make it unknown.

## Test

`TestSettleFindsSavesFromTheTimeOfADeletedPool` in `internal/server` has a case with trimmed events, which failed before.
