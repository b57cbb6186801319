# After the upgrade, every search for a time read all earlier events

## Found by

An independent test of the upgrade.

## How it showed

With 200 million events from before version 4 in a stream, `read --since 1s` timed out every time, and a group that was
moved to a time stalled. The release before had answered in 0.07 s.

## Cause

The [fix for clock steps](read-from-a-time-skips-events-after-clock-step.md) knew nothing of the labels from before
version 4. So each search read those events in order, and remembered the result only for one time on one server.

## Fix

The leader reads those events once (`controller/labels.go`). It pages through whichever set is furthest behind, and
notes the lowest and highest label in each of up to a million buckets of log indexes. At most every 5 s it commits
stretches for the part that all sets have passed (`state/labels_old.go`), and the next leader goes on from there.
Searches bisect those stretches as they do later ones, and scan only what is not yet surveyed. A group's scan that is
under way is dropped when the survey ends.

A first version read ordinary pages of the feed, and had not finished those 200 million events after 30 s on busy cores.
Now a node sends no payloads and leaves out repeats of an entry's label, and it skips a block whose events are all of the
entry that it has just met.

No exact search can read less than everything once: any one entry could have had a wrong clock, and no index of a run
has labels. A survey that began only at the first search would spare some clusters the reading, but would fail that
search for as long as the survey takes.

## Cost

A new command and more stretches in the snapshot, both in version 4. After `upgrade finish`, every kept event from before
is read once, archived ones too, which is as many bytes as one pass of the archive's scrub. The leader has one page of
at most 4 MiB under way, rests for as long as each took, and holds up to 16 MiB of buckets. Until the survey ends, a search
can still time out. The 200 million events, which came in large batches, took under 2 s. The survey waits while a set is down or a run is lost.

## Test

`TestAReadFromATimeStopsScanningTheEventsFromBeforeTheUpgrade` and the `surveyed` cases of the tests in `times_test.go`,
in `authority/replica`. `TestASurveyBoundsEveryLabelAndItsDisorder` in `authority/controller`.
