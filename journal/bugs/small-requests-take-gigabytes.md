# Eight requests of 7 KB made a server run out of memory

## Found by

An independent test of the doors.

## How it showed

A `monitor` key sent eight `Settle` calls, each of 3.6 million empty leases under gzip. Servers with 2 GiB died in turn.

## Cause

A request was decoded before its lists were counted, and an item of two bytes becomes about a hundred. Every budget
counted only coded bytes. The same held for `Release`, `ChangeSets` and the parts of appends, in protobuf, in JSON and
on native connections.

## Fix

A door now weighs a request's items before it decodes them, by its descriptor for protobuf and by its brackets and
strings for JSON. It refuses one past a limit, and decodes at most 160 MiB of items at once. The items then count in the
budget for bodies, in the queue of commands and in the readers' places.

A limit for each call alone was the first idea. It leaves thousands of calls that are each just within it, at fifty
times their size.

## Cost

Each request over HTTP or gRPC is read once more before it is decoded. Native appends are not affected. A door admits
fewer calls of tiny events at once.

## Test

`TestARequestOfMillionsOfItemsIsRefusedUndecoded`, `TestItemsCountAgainstTheBudgetForBodies`,
`TestANativeRequestOfTooManyItemsIsRefusedUndecoded` and `FuzzItemCost`.
