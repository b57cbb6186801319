# A check from a timer moved a source's cursor back

## Found by

An independent test of the four clients.

## How it showed

A TypeScript worker called `check` from a timer while `send` waited for room. The check stored the old cursor behind the new item,
which the next holder stored again.

## Cause

A source moved its own state only after the wait, and nothing kept a second call out.

## Fix

A source's calls take turns, in all four clients. That costs an uncontended lock for each item.

## Test

The tests named "calls take turns" in `clients/typescript/test/source.test.ts` and `clients/python/tests/test_source.py`.
