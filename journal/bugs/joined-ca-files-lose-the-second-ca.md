# Two joined CA files with byte order marks lost the second CA

## Found by

An independent test that followed other systems' bug reports.

## How it showed

Nodes and Go clients trusted only the first CA, and said nothing of the other.

## Cause

Only the mark at the file's start was dropped, and Go's parser passes over a block that does not begin its line.

## Fix

`disk.ReadPEM` drops every mark, and the nodes, the Go client, the commands and the export read certificates through it.

## Cost

None.

## Test

`TestJoinedCAFilesMayEachHaveAByteOrderMark` in `internal/net/security`, and the rule of that name in `clients/conformance` for all four clients.
