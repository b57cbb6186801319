# A burst of reads cost a client its leases

## Found by

An independent test of the Java client, and then the same test of the others.

## How it showed

A TypeScript program that read or described 20,000 shards at once lost its lease of 5 s. With 100,000, a Python one made no append in 25 s. With 200,000, a Java one
ran out of HTTP/2 streams on the connection of its renewals, and logged a warning for each call. Go's client was unharmed.

## Cause

Every call was begun at once. Renewals waited behind them in the event loop, and those that the door refused came again.

## Fix

A client has at most 1,024 such tries under way, and the others wait in order. A request that waits for news takes no turn, since it would keep that for seconds.
A call gives up its turn between tries, so those for a stopped set cannot keep the others out for good.

## Cost

If over 1,024 reads wait for a stopped set, the client's other reads are late.

## Test

`Bursts` in Python, `burst.test.ts`, and `TurnsTest` in Java.
