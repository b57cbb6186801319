package main

import (
	"fmt"
	"strings"
	"testing"
)

func TestAPresentVoterReplacesNoServer(t *testing.T) {
	s, c := newCluster(t, 3)
	s.pipe("", "member", "replace", "2", fmt.Sprintf("3=%s,%s", c.Servers[2].Peer, c.Servers[2].Door)).exits(1, "votes already")
	s.equal(len(s.healthy().Members), 3)
}

func TestAServerSaysThatItWasAddedWithAWrongDoor(t *testing.T) {
	s, c := newCluster(t, 1)
	added := must(c.AddServer())
	must(0, added.Start(t.Context()))
	s.ok("member", "add", fmt.Sprintf("%d=%s,127.0.0.1:1", added.ID, added.Peer))
	eventually(t, "the problem", func() bool {
		status := s.pipe("", "status")
		<-status.Done()
		return strings.Contains(status.stdout.String(), "clients are sent to 127.0.0.1:1")
	})
}

func TestALearnerDoesNotStandForAZone(t *testing.T) {
	s, c := newCluster(t, 3)
	for _, n := range c.Servers {
		must(0, n.Stop())
		n.Args = []string{"--zone", n.Name}
		must(0, n.Start(t.Context()))
	}
	s.healthy()
	eventually(t, "the zones", func() bool { return strings.Contains(s.ok("status"), "No zone has half") })
	absent := must(c.AddServer())
	s.ok("member", "add", fmt.Sprintf("%d=%s,%s", absent.ID, absent.Peer, absent.Door))
	s.pipe("", "member", "remove", "3").exits(1, "--any-zone")
	s.ok("member", "remove", fmt.Sprint(absent.ID))
}
