# `verify` passed a copy that nobody had read

## Found by

A reading of the code, and then an independent test on real processes.

## How it showed

A server was added as `verify` began, during the removal of a set. The command said that a node agreed with the others, though it had no run of one of its sets.

## Cause

The copy fell to the new server, which was not asked. An answer about any set counted for all of a node's sets.

## Fix

Answers are kept by node and set.

## Test

`TestAnAnswerForOneSetDoesNotStandForAnother` in `internal/client/verify`.
