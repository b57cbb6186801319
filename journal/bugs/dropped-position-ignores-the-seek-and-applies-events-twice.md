# The manual's steps after a recovery made a consumer apply its whole history again

## Found by

An independent test of the connectors.

## How it showed

A consumer that kept its own position was rightly refused after a recovery. The operator dropped that position and ran `group seek
--now`, as the manual and the refusal advised. The consumer then counted all earlier events twice.

## Cause

The advice was wrong. An empty position means the group's beginning, and a seek moves only the positions that the group keeps.

## Fix

The manual and the refusal now advise a new group, or rebuilding the consumer's tables, and `group seek` says whom it does not
move. If an empty position meant the latest seek, the old advice would work, but a table that is being rebuilt would skip its
history.

## Test

The conformance rule `ARecoveryMakesNoReaderSkipOrRepeat` follows the new advice.
