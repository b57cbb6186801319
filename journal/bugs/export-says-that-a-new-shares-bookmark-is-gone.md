# After a resize, the export said that a new share's bookmark was gone

## Found by

An independent test of the export's fixes.

## How it showed

Each added share advised writing a bookmark by hand. By reading, that would have exported its events again.

## Cause

A share looked only at its own bookmark, and an added one never had any.

## Fix

It asks the first share's bookmark whose place this is, and so says to resize the group back.

## Cost

None.

## Test

`TestAShareThatAResizeHasAddedIsToldToResizeBack` in `cmd/driftproof-export`.
