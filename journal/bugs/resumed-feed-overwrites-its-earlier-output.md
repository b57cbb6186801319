# A resumed `feed` wrote over its earlier output

## Found by

An independent reading of the code. It was then shown in a unit test, and not on real processes.

## How it showed

The output was opened neither for appending nor truncated, as by systemd's `StandardOutput=file:`. The second run's events took the
place of the first run's, which the position had passed.

## Cause

A run checked the end of its file, and then wrote wherever the descriptor stood.

## Fix

A feed that keeps a position moves to the end of its output file first.

## Cost

None.

## Test

`TestAFeedResumesAtTheEndOfAFileThatIsOpenAtItsStart`.
