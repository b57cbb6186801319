package replica

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

// doorReach is what a door has lately said of the sets on which it gets no bundle stored.
type doorReach struct {
	addr    string
	server  uint64       // or 0 for a gateway
	blocked wire.Blocked // nil if it is of a release that does not say
	storing []wire.SetID // see storeTimes.brisk
}

// storeTimes has the beats in which a door last brought a set's receipts, and last waited long for them.
type storeTimes struct {
	mu             sync.Mutex
	heads          wire.Heads
	stored, waited map[wire.SetID]int64
}

func (s *storeTimes) noteEntry(entry []byte, beat int64) {
	if e, _ := wire.ParseEntry(entry); e.Kind == wire.KindHeads {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.stored == nil {
			s.stored = map[wire.SetID]int64{}
		}
		if s.heads.Parse(e.Body) == nil {
			s.stored[s.heads.Set] = beat
		}
	}
}

func (s *storeTimes) noteBlocked(blocked wire.Blocked, beat int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waited == nil {
		s.waited = map[wire.SetID]int64{}
	}
	for _, set := range blocked.Lasting(wire.LeftBehindBeats - 1) {
		s.waited[set] = beat
	}
}

// brisk returns the sets on which the door has just had a bundle stored, and has not waited for a second. So a set that is
// slow for all doors, or has just ended a pause, is not among them. An idle door has none.
func (s *storeTimes) brisk(now int64) (found []wire.SetID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for set, beat := range s.stored {
		if waited, has := s.waited[set]; now-beat <= 1 && (!has || now-waited > int64(time.Second/wire.Beat)) {
			found = append(found, set)
		}
	}
	return found
}

// reach leaves out the doors that are silent, and those that take no clients.
func (d *doors) reach(members []*pb.Member, now int64) (all []doorReach) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for _, l := range d.links {
		door := doorReach{addr: l.gateway, server: l.server, storing: l.stores.brisk(now)}
		for _, m := range members {
			if m.GetId() == l.server {
				door.addr = m.GetDoorAddr()
			}
		}
		if blocked := l.blocked.Load(); blocked != nil {
			door.blocked = *blocked
		}
		if door.addr != "" && l.answers() {
			all = append(all, door)
		}
	}
	return all
}

// blockedDoor is a door that gets no bundle stored on a set that works.
type blockedDoor struct {
	addr       string
	set        wire.SetID
	othersWork bool // so that its clients would gain by leaving
}

// blockedDoors returns nothing unless this server leads.
func (r *Replica) blockedDoors() []blockedDoor {
	health := r.controller.LatestHealth()
	if health == nil {
		return nil
	}
	return findBlocked(r.doors.reach(r.raft.Load().Members, r.beats.Load()), func(set wire.SetID) bool {
		return int(set) < len(health.Sets) && health.Sets[set].GetSlots() > 0 && !sets.Stopped(health.Sets[set])
	})
}

func findBlocked(doors []doorReach, works func(wire.SetID) bool) (found []blockedDoor) {
	for _, d := range doors {
		stuck := slices.DeleteFunc(d.blocked.Lasting(wire.LeftBehindBeats), func(set wire.SetID) bool {
			othersStore := slices.ContainsFunc(doors, func(other doorReach) bool { return slices.Contains(other.storing, set) })
			return !works(set) || !othersStore && d.blocked[set] < wire.BlockedBeats
		})
		if len(stuck) == 0 {
			continue
		}
		// Only a door that reaches every working set is worth a move. Clients would otherwise go round in circles.
		othersWork := slices.ContainsFunc(doors, func(other doorReach) bool { return !slices.ContainsFunc(other.blocked.Lasting(doubtBeats), works) })
		for _, set := range stuck {
			found = append(found, blockedDoor{d.addr, set, othersWork})
		}
	}
	slices.SortFunc(found, func(a, b blockedDoor) int { return cmp.Or(cmp.Compare(a.addr, b.addr), cmp.Compare(a.set, b.set)) })
	return found
}
