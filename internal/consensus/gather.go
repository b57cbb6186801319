package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A network may carry little more between two machines than the rate of appends. So a follower that
// lacks many bodies asks every server for some, each as fast as it answers. It need not trust their
// logs: the leader's digests decide. Whatever another server fails to send, the leader is asked for.

const (
	// While the leader owes less than this, nobody else is asked. A follower that is only a little
	// behind, as after an election, thus never waits for a server that may be gone.
	leaderOwesFirst = 2 << 20
	// Nobody is asked for more while it owes this much. More would only fill the network's queues, in
	// which heartbeats wait too. Each request counts for requestCost besides, which bounds their number.
	mostOwed, requestCost = 4 << 20, 2 << 10
	// A server that lacks a body, or owes some and is silent for so many stirs, is left alone for a while.
	silentAfter, restFor = 40, 400
)

// gather asks for the bodies that one leader's appends lack.
type gather struct {
	leader  uint64
	waiting []stretch // not yet asked for
	sources map[uint64]*source
}

// stretch is consecutive entries of one message, which one answer can hold.
type stretch struct {
	entries []*raftpb.Entry
	bytes   int
}

func (s stretch) after() uint64 { return s.entries[0].GetIndex() - 1 }

// source is a server that is asked for bodies.
type source struct {
	asked        []stretch
	owed         int // their bytes
	silent, rest int // stirs since its last answer, and until it is asked again
}

// want notes the entries that are missing. Small ones between them come again, which saves requests.
func (g *gather) want(entries []*raftpb.Entry, missing func(*raftpb.Entry) bool) {
	start := -1
	for i, e := range entries {
		if !missing(e) {
			if isAbridged(e) || len(e.Data) >= withholdFrom {
				start = -1
			}
			continue
		}
		if start < 0 {
			start, g.waiting = i, append(g.waiting, stretch{bytes: requestCost})
		}
		s := &g.waiting[len(g.waiting)-1]
		s.entries, s.bytes = entries[start:i+1], s.bytes+sizeOf(e)
	}
}

func (g *gather) source(id uint64) *source {
	if g.sources[id] == nil {
		if g.sources == nil {
			g.sources = map[uint64]*source{}
		}
		g.sources[id] = new(source)
	}
	return g.sources[id]
}

// ask gives what is waiting to whichever of the servers owes least.
func (g *gather) ask(servers []uint64, send func(Message)) {
	for ; len(g.waiting) > 0; g.waiting = g.waiting[1:] {
		to, from := g.leader, g.source(g.leader)
		if from.owed >= leaderOwesFirst {
			for _, id := range servers {
				if s := g.source(id); s.rest == 0 && s.owed < from.owed {
					to, from = id, s
				}
			}
		}
		if from.owed >= mostOwed {
			return
		}
		s := g.waiting[0]
		g.waiting[0] = stretch{}
		from.asked, from.owed = append(from.asked, s), from.owed+s.bytes
		send(Message{Kind: KindWant, To: to, Index: s.after(), Hint: s.after() + uint64(len(s.entries))})
	}
}

// answered restores the entries that an answer was asked for, and takes the bodies that it uses out of it.
func (g *gather) answered(a *arrival) (asked, whole bool) {
	from := g.sources[a.From]
	if from == nil {
		return false, false
	}
	at := slices.IndexFunc(from.asked, func(s stretch) bool { return s.after() == a.Index })
	if at < 0 {
		return false, false
	}
	s := from.asked[at]
	for i, e := range s.entries[:min(len(s.entries), len(a.Entries))] {
		if body := a.Entries[i]; isAbridged(e) && len(body.Data) > abridgedSize && a.sums[i] == digestOf(e) {
			restore(e, body.Data)
		}
	}
	if a.Entries = nil; slices.ContainsFunc(s.entries, isAbridged) {
		g.excuse(from)
		return true, false
	}
	from.asked, from.owed, from.silent = slices.Delete(from.asked, at, at+1), from.owed-s.bytes, 0
	return true, true
}

// excuse takes back all that a server owes.
func (g *gather) excuse(s *source) {
	g.waiting = append(s.asked, g.waiting...)
	*s = source{rest: restFor}
}

func (g *gather) age() {
	for id, s := range g.sources {
		if s.rest = max(s.rest-1, 0); len(s.asked) > 0 && id != g.leader {
			if s.silent++; s.silent >= silentAfter {
				g.excuse(s)
			}
		}
	}
}

// forget drops all requests.
func (g *gather) forget() {
	g.waiting = nil
	for _, s := range g.sources {
		*s = source{rest: s.rest}
	}
}

// arrival is a message from another server. If it has bodies, sums has their digests.
type arrival struct {
	Message
	sums []digest
}

func (a *arrival) hasBodies() bool { return a.Kind == KindSupply && a.Echo == 0 }

// arrive does the hashing, which is too slow to do under the node's mutex.
func arrive(m Message) arrival {
	a := arrival{Message: m}
	if a.hasBodies() {
		a.sums = make([]digest, len(m.Entries))
		for i, e := range m.Entries {
			if len(e.Data) > abridgedSize {
				a.sums[i] = sumOf(e.Data)
			}
		}
	}
	return a
}

// keepUnused makes copies of bodies that came too late. So even a link on which every request times
// out makes progress.
func (s *spread) keepUnused(a *arrival) {
	for i, e := range a.Entries {
		if len(e.Data) > abridgedSize {
			s.copies.put(a.sums[i], e.Data, len(e.Data))
		}
	}
}
