package consensus

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/wire"
)

// A leader that sends every bundle to every follower runs out of network long before anything else.
// So a door spreads a large bundle: it sends a copy to each follower itself. The leader's message
// then holds only the entry's header and the SHA-256 of its body, and the follower puts the body back
// before the Core sees the message. Raft and the log thus never know of an entry without its bytes.
//
// The copy has one hop to go and the message two, so it is mostly there first. If it is not, the
// follower holds that message and the appends behind it. It asks the leader for the body only once
// nothing has moved for a while. Asking at once would have a follower whose network is nearly full
// receive everything twice, and so keep it full. If asking does not help either, it drops what it
// holds, which to Raft is a loss of messages like any other. What Raft sends again goes whole.
//
// A follower that has been away needs from the leader only what it missed, provided that the copies
// which come meanwhile are still there when it reaches them. So while it catches up, neither side
// forgets by age. Otherwise it would gain only what the leader can send beyond the rate of appends.

const (
	// entryAbridged is the type, on a connection only, of an entry whose body is replaced by its digest.
	entryAbridged raftpb.EntryType = 127
	abridgedSize                   = wire.EntryHeader + sha256.Size
	// A stash keeps an entry until this many ticks or bytes have followed it, and at most twice as
	// many. That must cover the backlog after a hiccup: a forgotten entry reaches the follower twice,
	// as a copy and whole, and then the follower may never catch up.
	stashTicks, stashBytes = 200, 512 << 20
	stashOverhead          = 128
	// These count both the follower's ticks and the leader's beats, since either clock may stand still.
	askAfter, giveUpAfter = 6, 400
)

type (
	header = [wire.EntryHeader]byte
	digest = [sha256.Size]byte
)

// stash holds recent entries, and forgets them half at a time.
type stash[K comparable, V any] struct {
	mu           sync.Mutex
	fresh, old   map[K]V
	bytes, ticks int          // since fresh was new
	total        atomic.Int64 // bytes ever put
}

func (s *stash[K, V]) turn() { s.fresh, s.old, s.bytes, s.ticks = map[K]V{}, s.fresh, 0, 0 }

func (s *stash[K, V]) tick() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ticks++; s.ticks >= stashTicks {
		s.turn()
	}
}

// linger puts off the next forgetting by age.
func (s *stash[K, V]) linger() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ticks = 0
}

func (s *stash[K, V]) put(key K, value V, size int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fresh == nil || s.bytes >= stashBytes {
		s.turn()
	}
	s.fresh[key] = value
	s.bytes += size + stashOverhead
	s.total.Add(int64(size + stashOverhead))
}

func (s *stash[K, V]) get(key K) (value V, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if value, ok = s.fresh[key]; !ok {
		value, ok = s.old[key]
	}
	return value, ok
}

// take gives the value to one caller only, who may change it.
func (s *stash[K, V]) take(key K) (value V, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if value, ok = s.fresh[key]; ok {
		delete(s.fresh, key)
	} else if value, ok = s.old[key]; ok {
		delete(s.old, key)
	}
	return value, ok
}

// spread is what a server knows of entries that doors have sent to all.
type spread struct {
	proposals stash[header, proposal] // given to this server as the leader
	copies    stash[digest, []byte]   // given to it as a follower
	// held counts the messages in all holds. It rises before a copy is looked for, so whoever adds
	// a copy and then sees zero need wake nobody.
	held            atomic.Int64
	restored, asked atomic.Uint64

	mu     sync.Mutex
	logged []loggedProposal // those that have been sent abridged, by rising index
}

type loggedProposal struct {
	index uint64
	key   header
}

type proposal struct {
	data   []byte // shared with the log
	sum    digest
	copied []uint64 // the servers that the door sent it to
	after  int64    // the stash's total before it
}

// copyKept reports whether a server should still have a proposal's copy. Its stash turns at other
// moments than the leader's, so only the least that a stash keeps can be relied on.
func (s *spread) copyKept(p proposal, server uint64) bool {
	return slices.Contains(p.copied, server) && s.proposals.total.Load()-p.after < stashBytes
}

// catchesUp reports whether an append holds only entries that were committed without its receiver.
func catchesUp(m *Message) bool {
	return len(m.Entries) > 0 && m.Commit >= m.Index+uint64(len(m.Entries))
}

func (s *spread) propose(entry []byte, copied []uint64) {
	s.proposals.put(header(entry), proposal{entry, sha256.Sum256(entry[wire.EntryHeader:]), copied, s.proposals.total.Load()}, len(entry))
}

func (s *spread) noteLogged(e *raftpb.Entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := len(s.logged); n == 0 || s.logged[n-1].index < e.GetIndex() {
		s.logged = append(s.logged, loggedProposal{e.GetIndex(), header(e.Data)})
	}
}

// tick ages both stashes, and drops the proposals that every member has. Otherwise a healthy leader
// would hold seconds of its log for nothing.
func (s *spread) tick(matched uint64) {
	s.proposals.tick()
	s.copies.tick()
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; len(s.logged) > 0; s.logged = s.logged[1:] {
		if oldest := s.logged[0]; oldest.index <= matched {
			s.proposals.take(oldest.key)
		} else if _, kept := s.proposals.get(oldest.key); kept {
			return
		}
	}
}

func (s *spread) keep(entry []byte) {
	if len(entry) >= wire.EntryHeader {
		s.copies.put(sha256.Sum256(entry[wire.EntryHeader:]), entry, len(entry))
	}
}

// Spread says which servers were sent a copy of an entry that is about to be proposed.
func (n *Node) Spread(entry []byte, copied []uint64) { n.spread.propose(entry, copied) }

// KeepCopy takes over a door's copy of an entry that the leader may be about to propose.
func (n *Node) KeepCopy(entry []byte) {
	if n.spread.keep(entry); n.spread.held.Load() > 0 {
		n.run(func(now clock.Instant) {
			for _, r := range n.remotes {
				n.release(r, now)
			}
		})
	}
}

// Copies counts the entries that reached this follower abridged, and its requests for their bodies.
func (n *Node) Copies() (restored, asked uint64) {
	return n.spread.restored.Load(), n.spread.asked.Load()
}

// step takes a message from another server. Like release and stir, it needs n.mu.
func (n *Node) step(r *remote, m *Message, now clock.Instant) {
	switch m.Kind {
	case KindAppend:
		r.hold.add(&n.spread, m)
		n.release(r, now)
	case KindLack:
		n.spread.supply(m, r.send)
	case KindBody: // the reader has kept it as a copy
		if n.release(r, now); m.Reject {
			r.hold.clear(&n.spread)
		}
	default:
		if m.Kind == KindHeartbeat && m.Beat != r.beat {
			r.beat = m.Beat
			n.stir(r)
		}
		n.core.Step(*m, now)
	}
}

func (n *Node) release(r *remote, now clock.Instant) {
	r.hold.release(&n.spread, func(m *Message) { n.core.Step(*m, now) })
}

func (n *Node) stir(r *remote) {
	if lack := r.hold.stir(&n.spread); lack != nil {
		r.send(lack)
	}
}

// abridge replaces the bodies that the receiver should have already, in entries after the last one
// sent to it, which it updates.
func (s *spread) abridge(m *Message, sent *position) {
	if m.Kind != KindAppend {
		return
	}
	if catchesUp(m) {
		s.proposals.linger()
	}
	shared := true
	for i, e := range m.Entries {
		if e.GetTerm() < sent.term || e.GetTerm() == sent.term && e.GetIndex() <= sent.index {
			continue
		}
		*sent = position{e.GetIndex(), e.GetTerm()}
		if len(e.Data) <= abridgedSize || e.GetType() != raftpb.EntryNormal {
			continue
		}
		// Headers may repeat. The bytes mostly lie in the same place, and then comparing them is free.
		if p, ok := s.proposals.get(header(e.Data)); ok && s.copyKept(p, m.To) && bytes.Equal(p.data, e.Data) {
			if s.noteLogged(e); shared {
				m.Entries, shared = slices.Clone(m.Entries), false
			}
			m.Entries[i] = newEntry(e.GetIndex(), e.GetTerm(), entryAbridged, slices.Concat(e.Data[:wire.EntryHeader], p.sum[:]))
		}
	}
}

// supply answers a KindLack.
func (s *spread) supply(lack *Message, send func(*Message)) {
	for _, e := range lack.Entries {
		p, ok := s.proposals.get(header(e.Data))
		if !ok || p.sum != digestOf(e) {
			send(&Message{Kind: KindBody, Reject: true})
			return
		}
		send(&Message{Kind: KindBody, Entries: []*raftpb.Entry{newEntry(0, 0, raftpb.EntryNormal, p.data)}})
	}
}

// hold keeps one leader's appends, in order, until their bodies are back.
type hold struct {
	messages []Message // after release, the first has an abridged entry
	stuck    int       // stirs since an entry was last restored
}

func (h *hold) add(s *spread, m *Message) {
	if catchesUp(m) {
		s.copies.linger()
	}
	if len(h.messages) < maxInflight {
		s.held.Add(1)
		h.messages = append(h.messages, *m)
	}
}

// release passes on the messages that can be made whole.
func (h *hold) release(s *spread, step func(*Message)) {
	n := 0
	for ; n < len(h.messages) && h.restore(s, h.messages[n].Entries); n++ {
		step(&h.messages[n])
	}
	h.drop(s, n)
}

func (h *hold) clear(s *spread) { h.drop(s, len(h.messages)) }

func (h *hold) drop(s *spread, n int) {
	if n > 0 {
		h.messages, h.stuck = slices.Delete(h.messages, 0, n), 0
		s.held.Add(int64(-n))
	}
}

func (h *hold) restore(s *spread, entries []*raftpb.Entry) bool {
	for _, e := range entries {
		if !isAbridged(e) {
			continue
		}
		data, ok := s.copies.take(digestOf(e))
		if !ok {
			return false
		}
		copy(data, e.Data[:wire.EntryHeader])
		e.Data, *e.Type, h.stuck = data, raftpb.EntryNormal, 0
		s.restored.Add(1)
	}
	return true
}

// stir notes that time has passed. It may return a request for the entry that holds up the rest,
// and for the others that are missing from the same door, which has probably failed.
func (h *hold) stir(s *spread) *Message {
	if len(h.messages) == 0 {
		return nil
	}
	if h.stuck++; h.stuck == giveUpAfter {
		h.clear(s)
	}
	if h.stuck != askAfter {
		return nil
	}
	lack := &Message{Kind: KindLack}
	for i := range h.messages {
		for _, e := range h.messages[i].Entries {
			if !isAbridged(e) || len(lack.Entries) > 0 && doorOf(e) != doorOf(lack.Entries[0]) {
				continue
			}
			if _, ok := s.copies.get(digestOf(e)); !ok || len(lack.Entries) == 0 {
				lack.Entries = append(lack.Entries, newEntry(0, 0, entryAbridged, e.Data))
			}
		}
	}
	s.asked.Add(uint64(len(lack.Entries)))
	return lack
}

func isAbridged(e *raftpb.Entry) bool { return e.GetType() == entryAbridged }

func digestOf(abridged *raftpb.Entry) digest { return digest(abridged.Data[wire.EntryHeader:]) }

func doorOf(abridged *raftpb.Entry) uint32 {
	e, _ := wire.ParseEntry(abridged.Data) // the leader has checked it, and only the link is used
	return e.Link
}
