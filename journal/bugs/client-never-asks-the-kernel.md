# The Go client never got the kernel's word on its connections

## Found by

Counters in a scratch build, during `doors-fail` at a quarter of its size. Nine of ten round trips on loopback took over 1 ms, where the kernel reports 20 µs.

## How it showed

On a busy machine, most doors seemed far. Each client opened six connections at its start, and a sixth of the clients later moved to a door that seemed nearer. When a killed gateway returned,
8,000 of 10,000 clients moved, where 2,500 should.

A client that had grown patient in an overload also waited out that patience when its door's machine stopped acknowledging packets. That part is in 038032ff too.

## Cause

`socket.RoundTrip` and `socket.Unreachable` shared a search through a connection's wrappers with `HungUp`. The search stopped at the first wrapper that could answer `HungUp`, and the client's has no file descriptor.
Both then gave their answer for "cannot tell", and the client fell back on its own clock. The tests of these rules use pipes, which rightly cannot tell.

## Fix

The one function that reaches a descriptor goes through all wrappers.

## Test

`TestTheKernelIsAskedThroughEveryWrapper` in `internal/net/socket`.
