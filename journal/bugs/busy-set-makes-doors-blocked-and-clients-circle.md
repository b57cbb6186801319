# A busy set had its doors called blocked, and clients moved in circles

## Found by

An independent test of the fixes of overload and of giving way.

## How it showed

With the links of a set full of large appends, clients left one door after another and sent everything again. After 20 s
nothing more was confirmed. No release had this bug.

## Cause

[A door counted as blocked](door-cut-from-a-set-hangs-appends-while-healthy.md) after 3 s with no whole bundle stored.
Its share of a full link can need longer for one.

## Fix

A node already tells a door that a large bundle is arriving. That now counts as progress for 2 s, [within a bound](door-whose-link-to-a-set-crawls-keeps-its-clients.md).

## Cost

A door that reaches only one node of a set is called blocked once its other connections are given up, which is a little
later.

## Test

`TestABundleThatIsStillArrivingIsNoBlockage`.
