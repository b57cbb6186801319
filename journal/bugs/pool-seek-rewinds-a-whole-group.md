# `pool seek` rewound a whole consumer group

## Found by

An independent test of the manual, which left it as a lead.

## How it showed

`pool seek billing --start` moved every share of the group `billing` to its start, and said that it had moved a cursor from "" to "". If a stream had that name too, its cursor stayed where it was.

## Cause

Both commands send the same request, in which a group's name comes before a stream's. Only `group seek` checked what the name was.

## Fix

`pool seek` refuses the name of a group. `pool pause` and `group pause` still take either kind, since they do the same to both, and say so.

## Cost

One more request for each seek.

## Test

`TestAnOperatorFreesAShareAndABlock` in `cmd/driftproof`.
