# A set that refused appends because it could not seal was only "degraded"

## Found by

An independent reading of the code. It was then shown in a unit test, and not on real processes.

## How it showed

Two of a set's three nodes stored bundles, but could make no runs. With the limit of unsealed events reached, the set did not count as stopped.

## Cause

The judgement of a set left out that limit.

## Fix

A set counts as stopped if it is at the limit and a majority of its nodes have problems. The limit alone is not enough, since sound nodes
reach it for moments under overload.

## Cost

An overloaded set whose nodes have some other problem is "down" in those moments.

## Test

`TestASetThatCannotSealIsCalledStoppedOnceItRefusesAppends`.
