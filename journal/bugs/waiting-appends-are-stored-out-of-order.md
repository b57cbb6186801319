# Appends that had to wait were stored out of order

## Found by

An independent test of lease holders.

## How it showed

Goroutines appended 100 ms apart while the network was cut for 3 s. Every call succeeded, but the events were shuffled and the
cursor went back.

## Cause

A Go call that waited had no number yet, and all such calls raced for the lock when they woke. Go's producer had the same race. In
Java, `append` and `publish` passed a `send` that waited.

## Fix

Waiting calls stand in a line, and no call passes it. `TrySend` returns `ErrWindowFull` meanwhile, and is told when the line is
empty. Many goroutines that keep one window full now take turns, which costs a wake for each call.

## Test

`WaitingAppendsKeepTheirOrder` and `WaitingPublishesKeepTheirOrder` in clients/conformance, for all four clients.
