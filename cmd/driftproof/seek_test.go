package main

import (
	"strings"
	"testing"
)

func TestAnOperatorFreesAShareAndABlock(t *testing.T) {
	s, _ := newCluster(t, 1)
	s.ok("group", "create", "billing", "--prefix", "dock", "--shares", "1")
	s.pipe("a\nb\nc\n", "append", "dock").exits(0)
	peek := func() string { return s.ok("group", "peek", "billing", "--share", "0") }
	s.equal(peek(), "dock\t1\ta\n")
	s.start("trim", "dock", "--before", "2").exits(1, `needed by the group "billing"`)
	s.ok("trim", "dock", "--before", "2", "--force")
	s.start("group", "peek", "billing", "--share", "0").exits(1, "trimmed")
	s.ok("group", "skip", "billing", "--trimmed")
	s.equal(peek(), "dock\t2\tb\n")
	s.ok("group", "skip", "billing", "--stream", "dock", "--seq", "2")
	s.equal(peek(), "dock\t3\tc\n")
	s.ok("group", "seek", "billing", "--share", "0", "--now")
	s.start("pool", "seek", "billing", "--start").exits(1, "group seek")
	s.equal(peek(), "")
	s.ok("group", "seek", "billing", "--since", "1h")
	s.equal(peek(), "dock\t2\tb\n")
	s.equal(strings.Contains(s.ok("group", "describe", "billing", "--json"), `"share":"billing/0"`), true)
	s.start("group", "seek", "billing").exits(2, "--start")
	s.start("group", "seek", "billing", "--share", "1", "--start").exits(1, "0 to 0")
	s.start("group", "skip", "billing", "--stream", "dock").exits(2, "--seq")

	s.ok("pool", "create", "scans", "--shards", "4", "--partitions", "2")
	s.ok("pool", "seek", "scans/block/1", "--cursor", "18250")
	s.equal(strings.Contains(s.ok("pool", "blocks", "scans"), `"18250"`), true)
	s.start("group", "seek", "scans", "--start").exits(1, "is a pool")
}

func TestAnAppendToABlockOrAShareSaysThatItHoldsNoEvents(t *testing.T) {
	s, _ := newCluster(t, 1)
	s.ok("pool", "create", "scans", "--shards", "4", "--partitions", "2", "--paused")
	s.ok("group", "create", "billing", "--shares", "1")
	s.ok("group", "pause", "billing")
	for _, name := range []string{"scans/block/0", "billing/0"} {
		s.pipe("a\n", "append", name).exits(76, "holds no events")
	}
}
