package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/local"
)

type totals struct {
	Health, Totals string
	Term           uint64
	Events         *uint64
}

// whileDown waits until the status of a cluster with no leader shows some text.
func (s shell) whileDown(text string) {
	s.Helper()
	eventually(s.T, "status to show "+text, func() bool {
		c := s.pipe("", "status")
		<-c.Done()
		c.asExpected = true
		return strings.Contains(c.stdout.String(), "is down") && strings.Contains(c.stdout.String(), text)
	})
}

func (s shell) loseFirstAndWipeThird(c *local.Cluster) *local.Node {
	s.Helper()
	c.Servers[0].Kill()
	wiped := c.Servers[2]
	wiped.Kill()
	s.equal(os.RemoveAll(wiped.Dir), nil)
	s.whileDown("there is no leader")
	s.equal(wiped.Start(s.Context()), nil)
	return wiped
}

func TestRemovedLeaderIsNotNeededAfterAllReboot(t *testing.T) {
	s, c := newCluster(t, 3)
	w := s.startWriter("s", "30s")
	advance(t, w)
	old := c.Servers[s.healthy().Leader-1]
	s.ok("member", "remove", fmt.Sprint(old.ID))
	for _, n := range c.Servers {
		_ = n.Signal(os.Kill)
	}
	for _, n := range c.Servers {
		n.Kill()
		s.equal(os.RemoveAll(n.WitnessDir), nil)
		if n != old {
			s.equal(n.Start(t.Context()), nil)
		}
	}
	s.equal(len(s.healthy().Members), 2)
	advance(t, w)
	w.finish(s)
}

func TestRefusedChangesSaySo(t *testing.T) {
	s, c := newCluster(t, 3)
	s.ok("member", "transfer", "1")
	c.Servers[2].Kill()
	eventually(t, "server 3 to be missed", func() bool { return !s.succeeds("member", "transfer", "3") })
	for _, args := range [][]string{{"member", "remove", "2"}, {"member", "transfer", "3"}} {
		refused := s.pipe("", args...)
		refused.exits(1, "not answering")
		if said := refused.stderr.String(); strings.Contains(said, "did not answer") || strings.Contains(said, "may still take effect") {
			t.Errorf("%v said: %s", args, said)
		}
	}
	s.ok("member", "remove", "3")
	s.pipe("", "member", "remove", "3").exits(0, "can be stopped")
	// This is how a replacement is run again that was interrupted at its last step.
	second := fmt.Sprintf("2=%s,%s", c.Servers[1].Peer, c.Servers[1].Door)
	s.pipe("", "member", "replace", "3", second).exits(0, "Server 3 is no longer a member")
}

func TestStatusAndVouchWithAWipedServerAndNoLeader(t *testing.T) {
	s, c := openCluster(t, local.Config{Servers: 3, Secure: true})
	reader := s.with("DRIFTPROOF_KEY=" + strings.TrimSpace(s.ok("key", "create", "reader", "--role", "read")))
	s.pipe("one\ntwo\n", "append", "s").exits(0)
	s.ok("member", "transfer", "2")
	s.equal(s.ok("read", "s"), "one\ntwo\n")
	s.pipe("", "status").exits(0, "Events: 2.")
	wiped := s.loseFirstAndWipeThird(c)
	s.whileDown("can vouch")

	s.pipe("", "status").exits(1, "Last known: ", "Events: 2.")
	down := decode[totals](s.pipe("", "status", "--json").exits(1))[0]
	s.equal(fmt.Sprintln(down.Totals, *down.Events, down.Term > 0), "last_known 2 true\n")

	reader.pipe("", "member", "vouch", "3", "--accept-risk", "--above", "1").exits(1, `"reader"`)
	s.whileDown("can vouch")
	s.ok("member", "vouch", "3", "--accept-risk", "--above", "1", "--addr", wiped.Door, "--no-discovery")
	s.equal(s.ok("read", "s"), "one\ntwo\n")
}

// The first servers' config does not name the one that was added.
func TestStatusWithNoLeaderNamesTheRealMembers(t *testing.T) {
	s, c := newCluster(t, 1)
	first, added := c.Servers[0], must(c.AddServer())
	s.equal(added.Start(t.Context()), nil)
	s.ok("member", "add", fmt.Sprintf("%d=%s,%s", added.ID, added.Peer, added.Door))
	eventually(t, "the new server to vote", func() bool { return s.succeeds("member", "transfer", "2") })
	s.pipe("x\n", "append", "s").exits(0)
	first.Kill()
	added.Kill()
	c.Servers = c.Servers[:1]
	s.equal(first.Start(t.Context()), nil)
	s.whileDown("server 2: does not answer")
}

func TestWipedServerReportsNoTotalsAsMetrics(t *testing.T) {
	s, c := newCluster(t, 3)
	wiped := s.loseFirstAndWipeThird(c)
	var metrics string
	eventually(t, "the metrics", func() bool {
		resp := must(http.DefaultClient.Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+wiped.Door+"/metrics", nil))))
		defer resp.Body.Close()
		metrics = string(must(io.ReadAll(resp.Body)))
		return strings.Contains(metrics, "driftproof_sure 0")
	})
	s.equal(strings.Contains(metrics, "driftproof_events_total"), false)
}
