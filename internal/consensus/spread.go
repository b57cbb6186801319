package consensus

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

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
// holds, which to Raft is a loss of messages like any other. What Raft sends again goes whole,
// unless it has been committed meanwhile.
//
// A follower that has been away gets digests too, whoever led when the entries were made. It keeps
// the copies that come meanwhile until it reaches them, and gathers the bodies that it missed from
// all the other servers (gather.go).

const (
	// These are the types, on a connection only, of an entry whose body is replaced by its digest and
	// the entry's size u32. The first has a copy on its way. For the second, nothing comes unasked.
	entryCopied, entryWithheld raftpb.EntryType = 127, 126

	abridgedSize = wire.EntryHeader + sha256.Size + 4
	// A smaller entry costs less to send than to ask for.
	withholdFrom = 1 << 10
	// A stash keeps an entry until this many ticks or bytes have followed it, and at most twice as
	// many. That must cover the backlog after a hiccup: a forgotten entry reaches the follower twice,
	// as a copy and whole, and then the follower may never catch up.
	stashTicks, stashBytes = 200, 512 << 20
	stashOverhead          = 128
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

// replace does nothing if the key is gone.
func (s *stash[K, V]) replace(key K, value V) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, ok := s.fresh[key]; ok {
		s.fresh[key] = value
	} else if _, ok := s.old[key]; ok {
		s.old[key] = value
	}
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
	data   []byte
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
	s.proposals.put(header(entry), proposal{entry, sumOf(entry), copied, s.proposals.total.Load()}, len(entry))
}

// noteLogged also gives up the proposal's bytes for the log's, which are Raft's copy of them.
func (s *spread) noteLogged(e *raftpb.Entry, p proposal) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := len(s.logged); n == 0 || s.logged[n-1].index < e.GetIndex() {
		s.logged = append(s.logged, loggedProposal{e.GetIndex(), header(e.Data)})
		p.data = e.Data
		s.proposals.replace(header(e.Data), p)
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
	if len(entry) > abridgedSize {
		s.copies.put(sumOf(entry), entry, len(entry))
	}
}

// Spread says which servers were sent a copy of an entry that is about to be proposed.
func (n *Node) Spread(entry []byte, copied []uint64) { n.spread.propose(entry, copied) }

// KeepCopy takes over a door's copy of an entry that the leader may be about to propose.
func (n *Node) KeepCopy(entry []byte) {
	if n.spread.keep(entry); n.spread.held.Load() > 0 {
		n.run(n.releaseAll)
	}
}

// Copies counts the doors' copies that this follower has used, and those that it waited for in vain.
func (n *Node) Copies() (restored, asked uint64) {
	return n.spread.restored.Load(), n.spread.asked.Load()
}

// abridge replaces the bodies that the receiver has had from a door, in entries after the last one
// sent to it, which it updates. If the receiver is catching up, it also withholds the others.
func (s *spread) abridge(m *Message, sent *position) {
	if m.Kind != KindAppend {
		return
	}
	shared := true
	for i, e := range m.Entries {
		at := position{e.GetIndex(), e.GetTerm()}
		first := at.fresherThan(*sent)
		if first {
			*sent = at
		}
		if len(e.Data) <= abridgedSize || e.GetType() != raftpb.EntryNormal {
			continue
		}
		var short *raftpb.Entry
		// Headers may repeat. Once the bytes lie in the same place, comparing them is free.
		if p, ok := s.proposals.get(header(e.Data)); ok && first && s.copyKept(p, m.To) && bytes.Equal(p.data, e.Data) {
			s.noteLogged(e, p)
			short = abridged(e, entryCopied, p.sum)
		} else if catchesUp(m) && len(e.Data) >= withholdFrom {
			short = abridged(e, entryWithheld, sumOf(e.Data))
		} else {
			continue
		}
		if shared {
			m.Entries, shared = slices.Clone(m.Entries), false
		}
		m.Entries[i] = short
	}
}

func abridged(e *raftpb.Entry, typ raftpb.EntryType, sum digest) *raftpb.Entry {
	data := append(append(make([]byte, 0, abridgedSize), e.Data[:wire.EntryHeader]...), sum[:]...)
	return newEntry(e.GetIndex(), e.GetTerm(), typ, le.AppendUint32(data, uint32(len(e.Data))))
}

// restore makes an abridged entry whole. It takes over data, which must have the entry's digest.
func restore(abridged *raftpb.Entry, data []byte) {
	copy(data, abridged.Data[:wire.EntryHeader])
	abridged.Data, *abridged.Type = data, raftpb.EntryNormal
}

// restoreFromCopy reports whether an entry is whole, or could be made so.
func (s *spread) restoreFromCopy(e *raftpb.Entry) bool {
	if !isAbridged(e) {
		return true
	}
	data, ok := s.copies.take(digestOf(e))
	if ok {
		restore(e, data)
		s.restored.Add(1)
	}
	return ok
}

func sumOf(entry []byte) digest { return sha256.Sum256(entry[wire.EntryHeader:]) }

func isAbridged(e *raftpb.Entry) bool {
	return e.GetType() == entryCopied || e.GetType() == entryWithheld
}

func digestOf(abridged *raftpb.Entry) digest { return digest(abridged.Data[wire.EntryHeader:]) }

func sizeOf(abridged *raftpb.Entry) int { return int(le.Uint32(abridged.Data[abridgedSize-4:])) }

func doorOf(abridged *raftpb.Entry) uint32 {
	e, _ := wire.ParseEntry(abridged.Data) // the leader has checked it, and only the link is used
	return e.Link
}
