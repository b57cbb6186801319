# Go's Close succeeded, and dropped events that Send had taken

## Found by

An independent test of the inboxes.

## How it showed

One goroutine sent while another closed the client. Both succeeded, and up to 12,000 events were never stored.

## Cause

The close flushed what had been sent when it began. Producers went on taking events until the client was aborted.

## Fix

Producers refuse events once the handlers have drained, and are flushed after that. A close also reports the appends of a lost
lease, which it used to leave to a flush that might never come. [The design](../taken-events.md) has the reasons.

## Test

`ACloseStoresAllThatWasTaken` and `ACloseReportsLostAppends` in clients/conformance, for all four clients.
