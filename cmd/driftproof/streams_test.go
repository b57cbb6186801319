package main

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
)

func numbers(from, to int) string {
	var b strings.Builder
	for n := from; n <= to; n++ {
		fmt.Fprintln(&b, n)
	}
	return b.String()
}

func TestPayloadsComeBackUnchanged(t *testing.T) {
	s, _ := newCluster(t, 1)
	lines := []string{"\uFEFFfirst\r", "", "\x1b[2J<&>", "\xff\x00\xfe", strings.Repeat("é", 1<<19), "unterminated"}
	input := strings.Join(lines, "\n")
	s.equal(s.pipe(input, "append", "dock 4/é", "--complete").exits(0), numbers(1, 6))
	s.equal(s.ok("read", "dock 4/é"), input+"\n")
	events := decode[event](s.ok("read", "dock 4/é", "--json"))
	s.equal(len(events), len(lines))
	for i, e := range events {
		if e.DataBase64 != nil {
			e.Data = string(e.DataBase64)
		}
		if e.Seq != uint64(i+1) || e.Token == 0 || e.Time.IsZero() || e.Data != lines[i] {
			t.Errorf("event %d is %.100v", i+1, e)
		}
	}
	s.pipe("kept\n"+strings.Repeat("x", 1<<20+1)+"\ndropped\n", "append", "dock 4/é").exits(1, "7\n", "line 2 is too long", "the first 1, and no others")
	s.equal(s.ok("read", "dock 4/é", "--from", "6"), "unterminated\nkept\n")
}

func TestReads(t *testing.T) {
	s, c := newCluster(t, 3)
	const count = 200_000
	s.equal(s.ok("read", "s"), "")
	s.equal(s.pipe(numbers(1, count), "append", "s").exits(0), numbers(1, count))
	for _, addr := range c.Addrs() {
		s.equal(s.ok("--addr", addr, "read", "s", "--no-discovery"), numbers(1, count))
	}
	s.equal(s.ok("read", "s", "--last", "2"), numbers(count-1, count))
	s.equal(s.ok("read", "s", "--last", "0"), "")
	s.equal(s.ok("read", "s", "--from", fmt.Sprint(2*count)), "")
	s.equal(s.ok("read", "s", "--since", "1d"), numbers(1, count))
	s.equal(s.ok("read", "s", "--since", "2200-01-01T00:00:00Z"), "")

	follow, writer := s.start("read", "s", "--follow", "--from", fmt.Sprint(count+1)), s.start("append", "s")
	writer.send("live\n")
	writer.shows(numbers(count+1, count+1)) // with its input still open
	follow.shows("live\n")
	_, _ = writer.stdin.Close(), follow.Signal(os.Interrupt)
	writer.exits(0)
	follow.exits(0)

	s.pipe("", "trim", "s", "--before", "999999").exits(1, "past the end")
	s.ok("trim", "s", "--before", fmt.Sprint(count))
	s.pipe("", "read", "s", "--from", "1").exits(1, fmt.Sprint("--from ", count))
	want := numbers(count, count) + "live\n"
	for _, addr := range c.Addrs() {
		s.equal(s.ok("--addr", addr, "read", "s", "--no-discovery"), want)
	}

	c.Servers[0].Kill()
	s.pipe("", "status").exits(0, "degraded", "unreachable")
	s.pipe("", "status", "--wait", "--timeout", "2s").exits(1, "degraded")
	c.Servers[1].Kill()
	eventually(t, "status to fail", func() bool { return !s.succeeds("status") })
	s.pipe("", "status", "--json").exits(1, `"health":"down"`)
	s.equal(s.ok("read", "s", "--stale"), want)
	s.equal(s.ok("read", "s", "--stale", "--last", "0"), "")
	s.pipe("", "read", "s", "--timeout", "500ms").exits(1, "did not answer", "driftproof status")
}

func TestFeedResumes(t *testing.T) {
	s, _ := newCluster(t, 1)
	s.pipe("a\nb\n", "append", "scans/x").exits(0)
	s.pipe("no\n", "append", "other").exits(0)
	feed := []string{"feed", "scans/", "--position-file", "position"}
	s.equal(s.toFile(feed...).exits(0), "scans/x\t1\ta\nscans/x\t2\tb\n")
	s.equal(s.toFile(feed...).exits(0), "")
	follow := s.script(`exec "$0" feed scans/ --position-file position --follow --json >out`)
	s.pipe("c\n", "append", "scans/y").exits(0)
	s.script(`until grep -qs '"shard":"scans/y"' out; do sleep 0.05; done`).exits(0)
	_ = follow.Signal(syscall.SIGTERM)
	follow.exits(0)
	s.equal(len(decode[event](s.script("cat out").exits(0))), 1)
	s.equal(s.toFile(feed...).exits(0), "")
	s.equal(strings.Count(s.ok("feed", "--share=0", "--shares=2")+s.ok("feed", "--share=1", "--shares=2"), "\n"), 4)
	s.equal(len(decode[shardInfo](s.ok("shards", "scans/", "--json"))), 2)
}

func TestAppendQueuesAndLosesItsLease(t *testing.T) {
	s, _ := newCluster(t, 1)
	watch := s.start("watch", "s")
	watch.shows("free")
	first := s.start("append", "s", "--lease", "2s", "--worker", "first")
	watch.shows("held by first") // before any input
	first.send("a\n")
	first.shows("1\n")
	s.pipe("no\n", "append", "s", "--no-wait").exits(75, `held by "first"`)

	second := s.start("append", "s", "--lease", "2s")
	second.send("b\n")
	second.shows("waiting for")
	_ = first.Signal(syscall.SIGSTOP)
	second.shows("2\n")
	first.send("late\n")
	_ = first.Signal(syscall.SIGCONT)
	s.equal(first.exits(76, "the first 1, and no others"), "1\n")

	s.pipe("", "revoke", "s", "--token", "999").exits(1, "nothing was revoked")
	s.ok("revoke", "s")
	second.exits(76, "lost") // though it is only waiting for input
	s.equal(s.ok("read", "s"), "a\nb\n")
}

func TestAppendReleasesWhenCutShort(t *testing.T) {
	s, _ := newCluster(t, 1)
	interrupted := s.start("append", "s", "--lease", "1h")
	interrupted.send("a\n")
	interrupted.shows("1\n")
	_ = interrupted.Signal(os.Interrupt)
	interrupted.exits(1, "interrupted", "the first 1, and no others")
	s.equal(s.describe("s").Held, false)

	s.startProgram("sh", "-c", `yes | "$0" append s --lease 1h | head -1`, must(os.Executable())).exits(0, "2\n", "broken pipe")
	s.equal(s.describe("s").Held, false)
}

func TestNumbersWithLeadingZerosAreDecimal(t *testing.T) {
	s, _ := newCluster(t, 1)
	s.script(`seq 11 | "$0" append s`).exits(0)
	s.equal(s.ok("read", "s", "--from", "010"), "10\n11\n")
	s.ok("trim", "s", "--before", "09")
	s.equal(s.describe("s").First, uint64(9))
	s.ok("feed", "--share", "9", "--shares", "010")
	s.pipe("", "read", "s", "--from", "0x10").exits(2, "decimal")
}
