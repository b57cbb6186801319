package upstream

import (
	"slices"

	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/pb"
)

// View is what a door knows of the servers at one moment.
type View struct {
	// Term is the highest in which a server has said that it leads, since the last recovery.
	Term uint64
	// Leader is 0 if that server has stepped down, or its link is broken.
	Leader  uint64
	Members []*pb.Member
	Links   []LinkView
}

// LinkView is the state of the link to one server.
type LinkView struct {
	Server uint64
	// Alive says that the server has been heard lately.
	Alive bool
	// Left says that it has yet to join the latest recovery.
	Left bool
	// Topology is the server's latest, or nil while the link is down.
	Topology *pb.Topology
}

// View returns the present view.
func (u *Upstream) View() View {
	u.mu.Lock()
	defer u.mu.Unlock()
	v := View{Term: u.term, Members: u.members}
	if u.leader != nil {
		v.Leader = u.leader.id
	}
	for _, l := range u.links {
		v.Links = append(v.Links, LinkView{l.id, l.alive(), l.topology != nil && u.hasLeft(l.topology), l.topology})
	}
	return v
}

// Reaches reports whether a server has been heard lately.
func (v View) Reaches(server uint64) bool {
	return slices.ContainsFunc(v.Links, func(l LinkView) bool { return l.Server == server && l.Alive })
}

// Serves reports whether a server has said that it answers queries.
func (v View) Serves(server uint64) bool {
	return slices.ContainsFunc(v.Links, func(l LinkView) bool { return l.Server == server && l.Topology.GetServing() })
}

// HasLeft reports whether a server is of a history that a recovery has left.
func (v View) HasLeft(server uint64) bool {
	return slices.ContainsFunc(v.Links, func(l LinkView) bool { return l.Server == server && l.Left })
}

// ServersTime returns what most of the voters say of the time. One that is not heard counts toward neither bound.
func (v View) ServersTime() security.ServersTime {
	var times []int64
	voters := 0
	for _, m := range v.Members {
		if m.GetLearner() {
			continue
		}
		voters++
		if i := slices.IndexFunc(v.Links, func(l LinkView) bool { return l.Server == m.GetId() }); i >= 0 && v.Links[i].Topology.GetExpiredBefore() != 0 {
			times = append(times, v.Links[i].Topology.GetExpiredBefore())
		}
	}
	most := voters/2 + 1
	if slices.Sort(times); len(times) < most || v.Term == 0 { // until a leader has spoken, the members are only the config's
		return security.ServersTime{}
	}
	return security.ServersTime{AtLeast: times[len(times)-most], AtMost: times[most-1], FromAll: len(times) == voters}
}

// DiskFull reports whether the servers have too little disk space to take appends.
func (u *Upstream) DiskFull() bool { return u.diskFull.Load() }

// InTouch reports whether the door has lately heard from a leader.
func (u *Upstream) InTouch() bool {
	inTouch, _ := u.Touch()
	return inTouch
}

// Touch is InTouch, and also reports whether that leader has left two probes in a row unanswered.
func (u *Upstream) Touch() (inTouch, late bool) {
	defer u.mu.UnlockLow(u.mu.LockLow())
	if u.leader == nil || u.leader.topology == nil {
		return false, false
	}
	return TouchAfter(u.leader.bundlesSilent.Load())
}

// TouchAfter is Touch for a leader that has been silent for so many beats.
func TouchAfter(beats int64) (inTouch, late bool) {
	return beats <= quietBeats, beats <= quietBeats && beats > 2
}

// Carrying reports whether the leader's answers wait for a large entry that is still on its way to its followers.
func (u *Upstream) Carrying() bool { return u.beats.Load() < u.carryingUntil.Load() }

// DoorToSpare returns the leader's door if the followers can do without it, and otherwise "".
func (u *Upstream) DoorToSpare() string {
	defer u.mu.UnlockLow(u.mu.LockLow())
	if u.leader == nil || len(u.links) < 3 || slices.ContainsFunc(u.links, func(l *link) bool { return !l.ready() }) {
		return ""
	}
	for _, m := range u.members {
		if m.GetId() == u.leader.id {
			return m.GetDoorAddr()
		}
	}
	return ""
}

// Barred reports whether a leader has said that a key will never be good again.
func (u *Upstream) Barred(key uint64) (barred bool) {
	if ids := u.barredKeys.Load(); ids != nil {
		_, barred = slices.BinarySearch(*ids, key)
	}
	return barred
}
