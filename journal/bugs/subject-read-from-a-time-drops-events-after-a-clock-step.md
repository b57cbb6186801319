# A read of one subject from a time dropped events after a clock step

## Found by

An independent test of the clients and connectors.

## How it showed

The read's first event had another subject, and the leader's wall clock then stepped back. The subject's next event was left out, with no error.

## Cause

A reader drops early labels until it has seen the event at which the read begins. With a subject, it never saw that event.

## Fix

All four clients, and the door's `Follow`, look for the start among all events, and only then ask for the subject. That needs no new field, so it works with servers of 0.5.0.

## Cost

Such a read fetches a page of other subjects. One from a time to come fetches all events until then.

## Test

`ASubjectDoesNotMoveTheStartOfAReadFromATime` in clients/conformance, for all four clients. The change to `Follow` has no test of its own.
