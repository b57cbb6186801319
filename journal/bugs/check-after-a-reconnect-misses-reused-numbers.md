# Calling Check after a reconnect, as the manual allowed, skipped items

## Found by

An independent test of the connectors.

## How it showed

JetStream lost its last two messages and took four new ones. A worker reconnected, called `Check` and read on, and so skipped the
first two.

## Cause

The manual was wrong. Only the last stored item can show a lost tail, and `Check` is not given that item.

## Fix

The manual now says to return from the handler or to call `ResumeSource` again, which compares the item and [has become
safe](second-resume-of-a-source-stores-items-twice.md). A program that follows the old advice must be changed.

We looked for a way to make that advice safe. `Check` could move `Next` back to the last item, but it cannot tell a reconnect from
the regular check of a quiet source. A loop that checks and then fetches `Next` would read the same item for ever, and a reader
that resumes by itself never asks for `Next`.

## Test

`TestResumingAgainComparesTheLastItem` in `internal/testing/client`.
