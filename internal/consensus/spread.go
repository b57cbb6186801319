package consensus

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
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
// follower writes the header back on the same connection, and holds that message and all later ones
// until it has the body from either side. No timer is involved. A leader that cannot answer hangs up,
// which to Raft is a loss of messages like any other.

const (
	// entryAbridged is the type, on a connection only, of an entry whose body is replaced by its digest.
	entryAbridged raftpb.EntryType = 127
	abridgedSize                   = wire.EntryHeader + sha256.Size
	// A stash keeps at least this many of the latest bytes, and at most twice as many.
	stashBytes = maxInflightBytes
)

type (
	header = [wire.EntryHeader]byte
	digest = [sha256.Size]byte
)

// stashed is an entry and the digest of its body.
type stashed struct {
	data []byte
	sum  digest
}

func newStashed(data []byte) stashed { return stashed{data, sha256.Sum256(data[wire.EntryHeader:])} }

// stash holds recent entries, and forgets them half at a time.
type stash[K comparable] struct {
	mu         sync.Mutex
	fresh, old map[K]stashed
	bytes      int // put into fresh
}

func (s *stash[K]) put(key K, e stashed) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fresh == nil || s.bytes >= stashBytes {
		s.fresh, s.old, s.bytes = map[K]stashed{}, s.fresh, 0
	}
	s.fresh[key] = e
	s.bytes += len(e.data)
}

func (s *stash[K]) get(key K) (e stashed, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if e, ok = s.fresh[key]; !ok {
		e, ok = s.old[key]
	}
	return e, ok
}

// take gives the entry to one caller only, who may change it.
func (s *stash[K]) take(key K) (e stashed, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, m := range [...]map[K]stashed{s.fresh, s.old} {
		if e, ok = m[key]; ok {
			delete(m, key)
			break
		}
	}
	return e, ok
}

// spread is what a server knows of entries that doors have sent to all.
type spread struct {
	proposals stash[header] // given to this server as the leader; shared with its log, so never changed
	copies    stash[digest] // given to it as a follower
	found     atomic.Uint64 // abridged entries whose copy was there in time
	missed    atomic.Uint64
}

// Spread says that the followers were sent copies of an entry that is about to be proposed.
func (n *Node) Spread(entry []byte) { n.spread.proposals.put(header(entry), newStashed(entry)) }

// KeepCopy takes over a door's copy of an entry that the leader may be about to propose.
func (n *Node) KeepCopy(entry []byte) {
	e := newStashed(entry)
	n.spread.copies.put(e.sum, e)
}

// Copies counts the spread entries whose copy came before the leader's message, and those that had to be asked for.
func (n *Node) Copies() (found, missed uint64) { return n.spread.found.Load(), n.spread.missed.Load() }

// abridge replaces the bodies that the receiver should have already.
func (s *spread) abridge(m *Message) {
	if m.Kind != KindAppend {
		return
	}
	shared := true
	for i, e := range m.Entries {
		if len(e.Data) <= abridgedSize || e.GetType() != raftpb.EntryNormal {
			continue
		}
		// Headers may repeat. The bytes mostly lie in the same place, and then comparing them is free.
		if p, ok := s.proposals.get(header(e.Data)); ok && bytes.Equal(p.data, e.Data) {
			if shared {
				m.Entries, shared = slices.Clone(m.Entries), false
			}
			m.Entries[i] = newEntry(e.GetIndex(), e.GetTerm(), entryAbridged, slices.Concat(e.Data[:wire.EntryHeader], p.sum[:]))
		}
	}
}

// supply answers a follower's questions, until the connection ends or one cannot be answered.
func (s *spread) supply(questions io.Reader, send func(*Message) bool) {
	for {
		var asked [abridgedSize]byte
		if _, err := io.ReadFull(questions, asked[:]); err != nil {
			return
		}
		p, ok := s.proposals.get(header(asked[:]))
		if !ok || p.sum != digest(asked[wire.EntryHeader:]) ||
			!send(&Message{Kind: KindBody, Entries: []*raftpb.Entry{newEntry(0, 0, raftpb.EntryNormal, p.data)}}) {
			return
		}
	}
}

// restorer puts the bodies back into the messages of one connection.
type restorer struct {
	spread    *spread
	questions io.Writer
	held      []Message       // in the order of arrival
	gaps      []*raftpb.Entry // those of their entries that are still abridged, in order; each has been asked for
}

// add takes the next message, and appends to whole those that the Core may now see.
func (r *restorer) add(whole []Message, m Message) ([]Message, error) {
	if m.Kind == KindBody {
		r.supplied(m.Entries)
	} else if err := r.hold(m); err != nil {
		return whole, err
	}
	for len(r.gaps) > 0 && (!isAbridged(r.gaps[0]) || r.restoreFromCopy(r.gaps[0])) {
		r.gaps = r.gaps[1:]
	}
	n := 0
	for n < len(r.held) && !slices.ContainsFunc(r.held[n].Entries, isAbridged) {
		n++
	}
	whole, r.held = append(whole, r.held[:n]...), slices.Delete(r.held, 0, n)
	return whole, nil
}

func (r *restorer) hold(m Message) error {
	if len(r.held) >= maxQueued {
		return fmt.Errorf("%w: the leader does not supply the entries that it has abridged", wire.ErrGarbled)
	}
	r.held = append(r.held, m)
	var asked []byte
	for _, e := range m.Entries {
		switch {
		case !isAbridged(e):
		case r.restoreFromCopy(e):
			r.spread.found.Add(1)
		default:
			r.spread.missed.Add(1)
			r.gaps, asked = append(r.gaps, e), append(asked, e.Data...)
		}
	}
	if asked == nil {
		return nil
	}
	_, err := r.questions.Write(asked)
	return err
}

// supplied fills one gap for each body. There is none if the door's copy has come in the meantime.
func (r *restorer) supplied(bodies []*raftpb.Entry) {
	for _, body := range bodies {
		if len(body.Data) < wire.EntryHeader {
			continue
		}
		e := newStashed(body.Data)
		if i := slices.IndexFunc(r.gaps, func(gap *raftpb.Entry) bool { return isAbridged(gap) && digestOf(gap) == e.sum }); i >= 0 {
			restore(r.gaps[i], e.data)
		}
	}
}

func (r *restorer) restoreFromCopy(gap *raftpb.Entry) bool {
	e, ok := r.spread.copies.take(digestOf(gap))
	if ok {
		restore(gap, e.data)
	}
	return ok
}

// restore makes data the entry's, under the leader's header.
func restore(gap *raftpb.Entry, data []byte) {
	copy(data, gap.Data[:wire.EntryHeader])
	gap.Data, *gap.Type = data, raftpb.EntryNormal
}

func isAbridged(e *raftpb.Entry) bool { return e.GetType() == entryAbridged }

func digestOf(abridged *raftpb.Entry) digest { return digest(abridged.Data[wire.EntryHeader:]) }
