# A late seek or skip undid a later seek of its group

## Found by

An independent check of clients' records.

## How it showed

A seek of one share to the present lay in a paused gateway. The operator moved the whole group to the start, and the
gateway woke. The share then got none of its 10 events. A late skip cost it one.

## Cause

Stamps are compared for each subject, and a group, its shares and its skips were all different subjects.

## Fix

From cluster version 4 on, a command can follow a second subject. A seek of a share and a skip follow the group's seek,
and that follows all of them. One that is overtaken is told that it was superseded. Applying a group's seek to only some
shares was not built, since its caller could not be told what had happened.

## Cost

A skip or a share's seek with no stamp is refused once the group has been moved, and the other way round. It waits for
`upgrade finish`.

## Test

`TestAGroupsSeekTakesTurnsWithItsSharesAndSkips`.
