# A cursor that is the program's own number skips items if the source uses numbers again

## Found by

A review of the known issues.

## How it showed

A worker stored `a b` with the cursor `2`. Its source was created again as `x y z`, and the next worker stored only `z`.

## Cause

The program, and not the client, decides where in its source to go on.

## Fix

**None is possible in Driftproof.** Take two runs. In the first the source has grown to `a b z`, and in the second it has become `x y z`. In both, the program acquires the shard, is given the cursor `2`,
and appends `z` with the cursor `3`, at the same times. The client and the service have no other input, since neither opens the source. So whatever they do in one run, they do in the other.
The first run is correct, and the append must be confirmed. The second is then confirmed too.

| Way out | Why it is none |
| --- | --- |
| Refuse a cursor that is all digits | It refuses the first run, and every table with row numbers. The same program with the cursor `n=2`, or eight binary bytes, would still skip |
| Refuse every cursor that `ResumeSource` did not make | A cursor is opaque bytes in the API of all releases, and most sources, such as a file or a database's log, have positions of another form |
| Have the service read the source | It has no connector, address or credentials for it |

`ResumeSource` gives the client the missing input, which is the source's identity and its last stored item.

## Cost

None.

## Test

The expected failure `overload/own-bare-number-skips-reused-numbers`.
