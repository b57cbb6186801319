# A leader that could open no connection stopped the sets for good

## Found by

An independent test of the zones and their links, on real processes.

## How it showed

A firewall stopped a follower's new connections, and a routine restart made it the leader. It called the set stopped, and never
handed over.

## Cause

The rule `CutOff` demanded a follower that was known to have disk space. The leader learns that from its polls, which needed new
connections too.

## Fix

The rule now leaves out only a follower that is known to be short of space. On real processes the longest append took 3.3 s.

## Cost

The lead may go to a server whose disk is full, which hands it on a second later.

## Test

`TestALeaderThatCanOpenNoConnectionGivesWay` in `internal/testing/nodesim`.
