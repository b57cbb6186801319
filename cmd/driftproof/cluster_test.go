package main

import (
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/local"
)

// freeAddrs reserves adjacent ports for the length of the test, and those 50 higher.
func freeAddrs(t *testing.T, n int) (addrs []string) {
	port, reservation, err := local.ReservePorts(n)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = reservation.Close() })
	for i := range n {
		addrs = append(addrs, fmt.Sprint("127.0.0.1:", port+i))
	}
	return addrs
}

func listening(addr string) bool {
	conn, err := net.Dial("tcp", addr)
	return err == nil && conn.Close() == nil
}

func TestDev(t *testing.T) {
	s := newShell(t)
	addrs := freeAddrs(t, 4)
	_, port, _ := net.SplitHostPort(addrs[0])
	s = s.with("DRIFTPROOF_ADDR=" + addrs[1])
	args := []string{"dev", "--dir", "my data", "--port", port, "--gateways", "1"}
	dev := s.start(args...)
	dev.shows("is ready")
	s.equal(s.pipe("one\n", "append", "s", "--addr", addrs[3]).exits(0), "1\n")
	s.pipe("", args...).exits(1, "in use")
	s.pipe("", "dev", "--port", port).exits(1, "another program listens")

	_ = dev.Signal(os.Kill)
	for _, addr := range addrs {
		eventually(t, "the nodes to die with dev", func() bool { return !listening(addr) })
	}
	dev.exits(-1)
	s.pipe("", "dev", "--dir", "my data", "--servers", "5").exits(1, "holds a cluster of 3 servers")
	dev = s.start(args...)
	dev.shows("is ready")
	pid := regexp.MustCompile(`server-1 +\S+ +(\d+)`).FindStringSubmatch(dev.stdout.String())[1]
	s.equal(syscall.Kill(must(strconv.Atoi(pid)), syscall.SIGKILL), nil)
	dev.shows("server-1 has ended")
	s.equal(s.pipe("two\n", "append", "s").exits(0), "2\n")

	_ = dev.Signal(os.Interrupt)
	dev.exits(0)
	for _, addr := range addrs {
		s.equal(listening(addr), false)
	}
	s.start(args...).shows("is ready")
	s.equal(s.ok("read", "s"), "one\ntwo\n")
}

// A writer appends "<shard> 1", "<shard> 2" and so on, as fast as `append` confirms them.
type writer struct {
	*command
	shard      string
	stop, done chan struct{}
	sent       int // valid once done is closed
}

func (s shell) startWriter(shard, lease string) *writer {
	w := &writer{command: s.start("append", shard, "--lease", lease), shard: shard, stop: make(chan struct{}), done: make(chan struct{})}
	go func() {
		defer close(w.done)
		defer w.stdin.Close()
		for {
			select {
			case <-w.stop:
				return
			case <-w.Done():
				return
			case <-time.After(time.Millisecond):
			}
			for range min(20, w.confirmed()+inFlight-w.sent) {
				w.sent++
				_, _ = io.WriteString(w.stdin, fmt.Sprintln(shard, w.sent)) // fails once it is killed
			}
		}
	}()
	return w
}

const inFlight = 1000

func (w *writer) confirmed() int { return w.stdout.lines() }

// advance waits until each writer has had lines confirmed that it has not yet sent.
func advance(t *testing.T, writers ...*writer) {
	t.Helper()
	for _, w := range writers {
		goal := w.confirmed() + inFlight + 1
		eventually(t, "appends to "+w.shard, func() bool { return w.confirmed() >= goal || w.PID() == 0 })
		if w.PID() == 0 {
			t.Fatalf("the writer of %s has ended", w.shard)
		}
	}
}

// finish checks that every line was confirmed and stored once, under one token.
func (w *writer) finish(s shell) {
	s.Helper()
	close(w.stop)
	<-w.done
	s.equal(w.exits(0), numbers(1, w.sent))
	events := w.readBack(s)
	s.equal(len(events), w.sent)
	s.equal(events[0].Token, events[w.sent-1].Token)
}

func (w *writer) readBack(s shell) []event {
	s.Helper()
	events := decode[event](s.ok("read", w.shard, "--json"))
	for i, e := range events {
		if e.Seq != uint64(i+1) || e.Data != fmt.Sprint(w.shard, " ", i+1) {
			s.Fatalf("event %d is %+v", i+1, e)
		}
	}
	if len(events) < w.confirmed() {
		s.Fatalf("%s holds %d events, but %d were confirmed", w.shard, len(events), w.confirmed())
	}
	return events
}

func TestKillEveryServerUnderLoad(t *testing.T) {
	s, c := newCluster(t, 3)
	survivors := []*writer{s.startWriter("a", "30s"), s.startWriter("b", "30s")}
	for round := range 3 {
		victim := s.startWriter(fmt.Sprint("victim-", round), "2s")
		advance(t, append(survivors, victim)...)
		for _, n := range c.Servers {
			_ = n.Signal(os.Kill)
		}
		for _, n := range c.Servers {
			n.Kill()
			if round == 1 { // as after a reboot
				s.equal(os.RemoveAll(n.WitnessDir), nil)
			}
		}
		victim.Kill() // so that no resend can hide a loss
		s.equal(c.Start(t.Context()), nil)
		s.healthy()
		last := s.start("append", victim.shard)
		eventually(t, "the next grant", func() bool { return strings.HasSuffix(s.describe(victim.shard).Holder, fmt.Sprint(":", last.PID())) })
		events := victim.readBack(s)
		last.send("next\n")
		_ = last.stdin.Close()
		s.equal(last.exits(0), fmt.Sprintln(len(events)+1))
		if next := decode[event](s.ok("read", victim.shard, "--last", "1", "--json"))[0]; next.Token <= events[0].Token {
			t.Fatalf("token %d followed token %d", next.Token, events[0].Token)
		}
	}
	advance(t, survivors...)
	for _, w := range survivors {
		w.finish(s)
	}
}

func TestRollingRestartAndReplacementUnderLoad(t *testing.T) {
	s, c := newCluster(t, 3)
	w := s.startWriter("s", "30s")
	for _, n := range c.Servers {
		s.ok("member", "transfer", fmt.Sprint(n.ID))
		s.equal(n.Stop(), nil)
		advance(t, w)
		s.equal(n.Start(t.Context()), nil)
		s.healthy()
	}
	s.pipe("", "member", "remove", "9").exits(1, "not found")
	old, fresh := c.Servers[s.healthy().Leader-1], must(c.AddServer())
	replace := s.start("member", "replace", fmt.Sprint(old.ID), fmt.Sprintf("%d=%s,%s", fresh.ID, fresh.Peer, fresh.Door))
	replace.shows("Added server 4")
	s.equal(fresh.Start(t.Context()), nil)
	replace.exits(0, "no longer a member")
	old.Kill()
	s.equal(len(s.healthy().Members), 3)
	s.ok("member", "transfer", "4")
	advance(t, w)
	w.finish(s)
}

func TestVouch(t *testing.T) {
	s, c := openCluster(t, local.Config{Servers: 3, Secure: true}) // so keys are checked with no quorum
	s.pipe("kept\n", "append", "s").exits(0)
	for _, n := range c.Servers {
		n.Kill()
		s.equal(os.RemoveAll(n.WitnessDir), nil)
	}
	for _, n := range c.Servers[:2] {
		s.equal(n.Start(t.Context()), nil)
	}
	eventually(t, "status to show two unsure servers", func() bool {
		return strings.Count(s.pipe("", "status", "--json").exits(1), `"role":"unsure"`) == 2
	})
	s.ok("member", "vouch", "1", "--accept-risk", "--above", "1")
	s.ok("member", "vouch", "2", "--accept-risk", "--above", "1")
	s.equal(s.ok("read", "s"), "kept\n")
}

func TestPoolsAndRetention(t *testing.T) {
	s, _ := newCluster(t, 1)
	s.ok("pool", "create", "p", "--shards", "8", "--block", "2", "--max-per-worker", "6")
	s.pipe("", "pool", "create", "p", "--shards", "9").exits(1, "pool grow")
	s.pipe("", "pool", "grow", "p", "--shards", "4").exits(1, "cannot shrink")
	s.pipe("", "pool", "grow", "q", "--shards", "4").exits(1, "no pool")
	s.ok("pool", "grow", "p", "--shards", "16")
	s.pipe("", "pool", "describe", "p", "--json").exits(0, `"shards":16,"block":2,`, `"max_per_worker":6,`)
	s.ok("pool", "create", "b", "--shards", "10000", "--partitions", "2")
	s.pipe("", "pool", "grow", "b", "--shards", "10001").exits(1, "whole blocks of 5000")
	s.ok("pool", "grow", "b", "--shards", "15000")
	s.pipe("", "pool", "describe", "b", "--json").exits(0, `"shards":15000,"block":5000,`, `"partitions":3`)
	s.pipe("", "pool", "list").exits(0, "16")
	s.pipe("x\n", "append", "p/0").exits(1, "pool")
	s.ok("pool", "pause", "p")
	s.pipe("x\n", "append", "p/0").exits(0, "1")
	s.pipe("x\n", "append", "q/1").exits(0, "1")
	s.pipe("", "pool", "create", "q", "--shards", "2").exits(1, "adopt")
	s.ok("pool", "create", "q", "--shards", "2", "--adopt", "--paused")
	s.ok("pool", "retire", "p")
	s.pipe("", "pool", "list").exits(0, "retired", "paused")
	s.pipe("", "pool", "delete", "p").exits(1, `"p/0" has stored events`)
	s.pipe("", "pool", "shrink", "p", "--shards", "3").exits(0, "p/0 to p/2")
	s.pipe("", "pool", "shrink", "b", "--shards", "1").exits(1, "whole blocks of 5000")
	s.pipe("", "pool", "delete", "b").exits(0, "is deleted")
	s.pipe("", "pool", "delete", "b").exits(1, "no pool")
	s.ok("group", "create", "g", "--prefix", "q/", "--shares", "3")
	s.pipe("", "pool", "delete", "g").exits(1, "consumer group")
	s.pipe("", "group", "list", "--json").exits(0, `{"name":"g","prefix":"q/","state":"active","shares":3,"held":0,`)

	s.ok("retention", "set", "scans/", "--prefix", "--max-age", "7d", "--max-bytes", "1GiB")
	s.pipe("", "retention", "list").exits(0, `"scans/"`, "7d", "1GiB")
	s.pipe("", "retention", "remove", "scans/").exits(1, "no such rule")
	s.ok("retention", "remove", "scans/", "--prefix")
	s.equal(s.ok("retention", "list", "--json"), "")
}
