# A resumed `feed` joined its first event to a half-written line

## Found by

An independent test of the clients and connectors.

## How it showed

After a full disk or SIGKILL, `feed --position-file P >> OUT` was run again. The file then had a well-formed line with a
payload that was never stored.

## Cause

Output is written in blocks, and a run did not look at the end of its file.

## Fix

A run that resumes cuts off a last line that has no line feed. A saved position always lies at a line's end, so that
event comes again. A run with no saved position cannot know that the bytes are its own, and refuses. Adding a line feed
would have left a short line that looks like an event. A payload that has line feeds of its own can still be cut at one,
which `--json` avoids.

## Cost

With a position file, `feed` reads the end of its output file.

## Test

`TestFeedJoinsNoEventToHalfALine`.
