# No backup began at a run whose evicted index took 5 s to read

## Found by

An independent test of the operator's tools.

## How it showed

With an evicted index of 38 MB and a store that sent 40 Mbit/s, every backup of a healthy cluster failed with "context canceled", after drawing up to 750 MB from the store.

## Cause

A server gives a node 5 s to begin. The node first downloaded and checked the whole index, so each node in turn was cancelled and the next began the download again. The same check before a later run,
and the search of an index for trimmed events, sent no sign of progress. A limit of 30 s on the whole start could also end before the last node of a set had been asked, as while five new ones were still copying.

## Fix

A time limit counts only time without progress. The node begins the run first, and then checks its index. Every read of the run, its index or the copy of that shows progress. Each node of a set is asked once before the 30 s count.

The top of the index is still read before the run begins, since it shows whether the backup can go on from the caller's cut. It takes a few requests.

## Cost

A backup that no node can begin fails up to 5 s later for each node. An evicted index is still downloaded several times: the trial drew 147 MB for an object of 67 MB, in 30 s.

## Test

`TestAnExportBeginsBeforeItChecksAnEvictedIndex` in `internal/storage`.
