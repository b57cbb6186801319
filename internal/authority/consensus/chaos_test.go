package consensus

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

var seeds = flag.Uint64("seeds", 12, "how many seeds TestRandomFaults runs")

// Any number of servers fail at once, but only one at a time loses synced data.
func TestRandomFaults(t *testing.T) {
	list := []uint64{234, 358, 431, 498, 1453} // these once left a pair of voters waiting for ever
	list = append(list, 483)                   // here both of a pair have a sync set to fail
	for seed := range *seeds {
		list = append(list, seed)
	}
	for _, seed := range list {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, []int{3, 5, 3, 2}[seed%4], seed)
			w.snapshotEvery = uint64(50 + w.rand.IntN(500))
			if seed%3 == 0 {
				w.loss, w.jitter = 0.03, 8*ms
			}
			c := chaos{world: w, backups: map[uint64]*disk.Mem{}, removed: map[uint64]bool{}}
			for range 60 {
				c.strike(w.all()[w.rand.IntN(len(w.all()))])
				for range w.rand.IntN(250) {
					if s := w.all()[w.rand.IntN(len(w.all()))]; s.core != nil {
						s.read()
					}
					w.step()
				}
			}
			w.loss, w.load = 0, 1
			for range 2 { // a sync that was set to fail may stop a server once more
				for _, s := range w.all() {
					heal(s)
				}
				w.run(2 * time.Second)
			}
			// Of two voters, one syncs nothing while the other is down, so its failure can come later still.
			for _, s := range w.all() {
				if s.core == nil && s.syncFails {
					heal(s)
				}
			}
			w.settle()
			c.checkRetired()
		})
	}
}

type chaos struct {
	*world
	backups map[uint64]*disk.Mem
	spoiled *server
	removed map[uint64]bool // whose removal was ever asked for
}

// checkRetired requires that only removed ids are refused.
func (c *chaos) checkRetired() {
	for _, holder := range c.all() {
		for _, s := range c.all() {
			if holder.core != nil && holder.core.isRetired(s.id) && !c.removed[s.id] {
				c.t.Fatalf("server %d has retired server %d, which was never removed", holder.id, s.id)
			}
		}
	}
	c.until("a new id is added", func() (done bool) {
		if leader := c.leader(); leader != nil {
			var err error
			done, err = leader.core.AddMember(member(uint64(len(c.servers))))
			c.must(err)
		}
		return done
	})
}

func heal(s *server) {
	if s.err != nil && !strings.Contains(s.err.Error(), "sync") {
		s.w.t.Fatalf("server %d stopped: %v", s.id, s.err)
	}
	s.cut, s.mute, s.paused, s.frozen, s.syncTime = false, false, false, false, ms
	if s.fs.SetFull(false); s.core == nil {
		s.fs.Restart()
		s.start()
	}
}

func (c *chaos) strike(s *server) {
	if s.core == nil || s.cut || s.mute || s.paused || s.syncTime > ms || s.core.writer.full != nil {
		heal(s)
		return
	}
	leader := c.leader()
	switch c.rand.IntN(24) {
	case 0:
		s.kill()
	case 1:
		s.losePower()
	case 2:
		s.cut = true
	case 3:
		s.mute = true
	case 4:
		s.paused = true
	case 5:
		s.frozen = !s.frozen
	case 6:
		s.syncTime = time.Duration(c.rand.IntN(1000)) * ms
	case 7:
		s.fs.SetFull(true)
	case 8:
		s.fs.FailNextSync()
		s.syncFails = true
	case 9:
		for _, s := range c.all() {
			s.losePower()
			heal(s)
		}
	case 10, 11:
		c.backups[s.id] = s.fs.Clone()
	case 12, 13, 14, 15:
		c.spoil(s)
	case 16:
		c.load = c.rand.IntN(3)
	case 17:
		_ = s.core.Transfer(c.all()[c.rand.IntN(len(c.all()))].id)
	case 18, 19:
		if leader == nil || c.unhealed() {
			return
		}
		if find(leader.core.members.Members, s.id) == nil {
			settled := leader.core.membersSettled()
			if _, err := leader.core.AddMember(member(s.id)); settled != (err != nil) || err != nil && !strings.Contains(err.Error(), "was removed") {
				c.t.Fatalf("adding server %d, which was removed, gave %v", s.id, err)
			} else if settled { // an earlier release takes a retired id
				learner := member(s.id)
				learner.Learner = true
				leader.core.proposeMembers(union(leader.core.members.Members, []*pb.Member{learner}))
			}
		} else if len(votersOf(leader.core.members.Members)) > 2 {
			c.removed[s.id] = true
			_, _ = leader.core.RemoveMember(s.id)
		}
	}
}

func (c *chaos) unhealed() bool {
	s := c.spoiled
	return s != nil && (s.core == nil || !s.core.sure() || len(s.core.repair.damage) > 0)
}

func (c *chaos) spoil(s *server) {
	leader := c.leader()
	if c.unhealed() || leader == nil || !leader.core.membersSettled() || !slices.ContainsFunc(leader.core.members.Members, func(m *pb.Member) bool { return m.Id == s.id }) {
		return
	}
	c.spoiled = s
	if s.kill(); c.rand.IntN(2) == 0 {
		s.losePower()
	}
	switch files := s.fs.Files(); c.rand.IntN(3) {
	case 0:
		s.wipe()
	case 1:
		if old := c.backups[s.id]; old != nil {
			s.fs = old.Clone()
		}
	case 2:
		name := files[c.rand.IntN(len(files))]
		if data, _ := disk.ReadFile(s.fs, name); len(data) > 8 {
			c.must(s.fs.Corrupt(name, c.rand.Int64N(int64(len(data)-8)), 8))
		}
	}
	heal(s)
}
