# A publish with no producer was stored twice

## Found by

An independent review of the defaults.

## How it showed

The simplest publish over HTTP or gRPC named no producer. It was stored twice when a caller followed the rule to send an
unanswered call again.

## Cause

Nothing tells such a repeat from a new call with the same events. Comparing payloads would drop events that are rightly equal.

## Fix

Such a call is refused unless it sets `at_least_once`. That breaks callers who relied on the default, and has an upgrade step. The
option saves a caller the numbering, and is safe only if readers tolerate repeats.

The door also dropped its idle producer whenever a caller who may not publish had failed to look it up, so later calls pushed
other producers out of the inbox. It now keeps it.

## Test

`TestPublishingOverHTTPAndOnTheCommandLine` in internal/testing/operations.
