# A forked Python child could hang on its parent's closed client

## Found by

`test_a_child_connects_or_is_told_why_not`, which hung once in CI.

## How it showed

The child spun for ever, and its parent waited for it. A debugger showed the child in gRPC's shutdown, called from the destructor of a channel.

## Cause

A closed client's channel stays in a cycle of references until the garbage collector runs. If the fork came first, the child collected it, and gRPC then waited for a polling thread that only the parent has. Any child could hang so, even one that never used a client.

## Fix

A child of a process that has connected freezes the objects that it inherits, with `gc.freeze`.

## Cost

Such a child never frees a cycle that it has inherited.

## Test

`test_a_child_does_not_hang_on_a_closed_client_of_its_parent` in `clients/python/tests/test_forks.py`.
