# The rest after a long sweep made a size limit late

## Found by

A reading of the journal's known limits.

## How it showed

It follows from the rule, and was not seen on real processes. A size limit is to apply within 10 minutes. An append that a sweep has
just missed waits for that sweep, its rest and the next sweep. So sweeps of over 100 s broke the promise.

## Cause

A sweep by size always rested four times as long as it had worked, up to 10 minutes.

## Fix

The rest now also leaves room, within the 10 minutes, for the sweep itself and for a next one of twice its length.

A sweep that itself takes over 5 minutes is still late. That needs millions of streams at their limits, with a long history, since
each sweep reads all kept entries of those that have grown. Remembering each stream's size between sweeps would cure it, and was not
tried. No trial shows it, since none may run for 10 minutes.

## Cost

Sweeps of over 86 s rest less than before, and those of over 200 s follow each other with a pause of a second. They then keep one core of one node in each set busy.

## Test

`TestARestDoesNotMakeASizeLimitLate` in `internal/authority/controller`.
