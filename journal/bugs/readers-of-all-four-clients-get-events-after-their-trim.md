# Readers got events after their trim

## Found by

An independent test of suspected bugs.

## How it showed

At a round trip of 60 ms, each client yielded 8 MB or more after the trim was confirmed.

## Cause

Pages that had been pushed ahead were handed out for as long as they were young.

## Fix

A notice from the server would wait behind those same pages, so the reader asks instead. Once its program has spent half a round
trip on pages, but at least 10 ms and at most 40, it describes the stream before it takes another. If the next event is gone it
drops them all. The feeds of Java, Python and TypeScript no longer ask for a page ahead. Go's feed already confirmed each.

A reader whose program is the bottleneck thus waits a round trip for each 10 to 40 ms of work. By arithmetic that is a tenth of
its speed nearby, and up to two thirds at 80 ms. The feeds' early page had gained up to a third. We measured neither again.

## Test

`ATrimDropsPushedPages` in clients/conformance, for all four clients.
