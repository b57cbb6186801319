package sim

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/driftproof/driftproof/internal/holder"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/state"
	"github.com/driftproof/driftproof/internal/wire"
)

// ledger stands outside every process, sees what they do, and checks the promises. It also keeps
// the events' bytes, of which storage nodes have only the names.
type ledger struct {
	w       *world
	bundles []*bundle // by number; nil for a leader's own
	batches []*batch  // by tag

	stored   map[wire.BundleName][]byte
	verdicts []*pb.Verdict // all of set 0's, sealed or not
	set      *pb.SetState

	log     []committed     // by index
	leaders map[uint64]life // by term

	// reference applies every entry once, and never passes through a snapshot.
	reference *state.Machine
	outcome   state.Outcome
	streams   map[string]*stream
	byID      []*stream
	// ended has the ends of the ranges that the state machine has handed to the storage nodes, by shard and token.
	ended map[wire.Range]wire.Seq
}

type entryID struct{ index, term uint64 }

// committed is an entry as the first server to apply it saw it.
type committed struct {
	term     uint64
	data     []byte
	statuses []wire.Status
	state    uint64 // a digest of the state after it, at the indexes where servers take snapshots
}

type stream struct {
	name   string
	events [][]byte
	cursor []byte
	grants []*grant // oldest first
	// live says that the last grant may still write.
	live bool
	// confirmed is the highest number that any client was told is stored, or has read.
	confirmed wire.Seq
}

type grant struct {
	token  wire.Token
	first  wire.Seq
	cursor []byte
	worker string
	lease  *holder.Lease // nil until the worker hears of it
}

// batch is one append of a worker's.
type batch struct {
	stream   *stream
	token    wire.Token
	seq      wire.Seq
	count    int
	stored   bool // it is in the log with that status
	answered bool
	outcome  holder.Outcome
}

// An event holds its batch's tag and its position in the upstream source, then padding.
func newEvent(tag, position uint64, padding int) []byte {
	return append(binary.BigEndian.AppendUint64(positionBytes(tag), position), make([]byte, padding)...)
}

func positionBytes(position uint64) []byte { return binary.BigEndian.AppendUint64(nil, position) }

func (s *stream) next() wire.Seq { return wire.Seq(len(s.events) + 1) }

func (s *stream) grant(token wire.Token) *grant {
	if i := slices.IndexFunc(s.grants, func(g *grant) bool { return g.token == token }); i >= 0 {
		return s.grants[i]
	}
	return nil
}

func (s *stream) lastGrant() *grant {
	if len(s.grants) == 0 {
		return &grant{}
	}
	return s.grants[len(s.grants)-1]
}

func newLedger(w *world) *ledger {
	return &ledger{
		w: w, log: make([]committed, foundingIndex+1), reference: state.New(&pb.Genesis{}), streams: map[string]*stream{},
		leaders: map[uint64]life{}, stored: map[wire.BundleName][]byte{}, ended: map[wire.Range]wire.Seq{},
	}
}

func (l *ledger) last() uint64 { return uint64(len(l.log) - 1) }

func (l *ledger) stream(name string) *stream {
	if l.streams[name] == nil {
		l.streams[name] = &stream{name: name}
	}
	return l.streams[name]
}

// life is one run of a server, from a start to a stop.
type life struct {
	server *server
	number int
}

// led checks that a term has one leader, even if disks go back.
func (l *ledger) led(s *server, term uint64) {
	who := life{s, s.life}
	if before, ok := l.leaders[term]; ok && before != who {
		l.w.failf("promise 7: %v leads in term %d, as did an earlier run of %v", s, term, before.server)
	}
	l.leaders[term] = who
}

// applied checks one server's entry, and what came of it, against all others'.
func (l *ledger) applied(s *server, id entryID, data []byte, statuses []wire.Status) {
	if id.index > l.last()+1 {
		l.w.failf("promise 2: %v applies entry %d, and nobody has applied entry %d", s, id.index, l.last()+1)
	}
	if id.index > l.last() {
		l.commit(id, data)
	}
	switch c := l.log[id.index]; {
	case c.term != id.term || !bytes.Equal(c.data, data):
		l.w.failf("promises 1 and 7: %v applies entry %d of term %d, but another of term %d was committed there", s, id.index, id.term, c.term)
	case !slices.Equal(c.statuses, statuses):
		l.w.failf("promise 2: entry %d gives %v on %v, and %v elsewhere", id.index, statuses, s, c.statuses)
	}
}

func (l *ledger) commit(id entryID, data []byte) {
	w, out := l.w, &l.outcome
	if w.chance(w.setup.audit) {
		l.audit(id)
	}
	w.mix(digest(data))
	w.check(l.reference.Apply(id.index, data, out), "applying an entry")
	c := committed{term: id.term, data: data, statuses: slices.Clone(out.Statuses)}
	if w.setup.snapshotsAt(id.index) {
		c.state = digest(readSnapshot(l.reference.BeginSnapshot()))
	}
	l.log = append(l.log, c)
	for _, r := range out.Ended {
		l.ended[wire.Range{Shard: r.Shard, Token: r.Token}] = r.End
	}

	l.followSet(id.index)

	switch e, _ := wire.ParseEntry(data); {
	case e.Kind == wire.KindAppends || e.Kind == wire.KindHeads:
		b := &out.Bundle
		if e.Kind == wire.KindHeads {
			b = l.storedBundle(e)
		}
		events, err := b.Events(nil)
		w.check(err, "reading a bundle")
		for i, a := range b.Appends {
			switch out.Statuses[i] {
			case wire.Stored:
				l.store(a, events[:a.Size])
			case wire.Repeated:
				l.compare(a, events[:a.Size])
			}
			w.counts["append "+out.Statuses[i].String()]++
			events = events[a.Size:]
		}
	case out.Owners || e.Kind == wire.KindCommands || e.Kind == wire.KindDeal:
		l.followGrants()
	}
}

// audit checks that an entry would survive a power cut on a majority, if that came at this instant.
func (l *ledger) audit(id entryID) {
	var have []*server
	for _, s := range l.w.servers {
		if s.harm != nil || s.wouldKeep(id) {
			have = append(have, s)
		}
	}
	// A member is added before another is removed, so no majority is smaller than the first.
	if len(have) <= l.w.setup.servers/2 {
		l.w.failf("promise 1: entry %d of term %d is committed, but only %v have synced it", id.index, id.term, have)
	}
	l.w.counts["audit"]++
}

func (l *ledger) followGrants() {
	for id := range wire.ShardID(l.reference.Shards()) {
		if int(id) == len(l.byID) {
			l.byID = append(l.byID, l.stream(string(l.reference.AppendName(nil, id))))
		}
		s := l.byID[id]
		info := l.reference.Query(describe(s.name)).GetShard()
		switch token, last := wire.Token(info.GetToken()), s.lastGrant(); {
		case token > last.token:
			s.grants = append(s.grants, &grant{token: token, first: s.next(), cursor: s.cursor, worker: info.GetWorker()})
			l.w.tracef("%s is granted to %s with token %d", s.name, info.GetWorker(), token)
		case token < last.token:
			l.w.failf("promise 3: the token of %s went from %d to %d", s.name, last.token, token)
		case info.GetHeld() && (!s.live || info.GetWorker() != last.worker):
			l.w.failf("promise 3: %s is held again, or by another, under token %d", s.name, token)
		}
		s.live = info.GetHeld()
	}
}

func describe(shard string) *pb.Request {
	return &pb.Request{Body: &pb.Request_Describe{Describe: &pb.DescribeRequest{Shard: shard}}}
}

func (l *ledger) store(a wire.Append, events []byte) {
	w, s := l.w, l.byID[a.Shard]
	g := s.lastGrant()
	if a.Token != g.token || !s.live {
		w.failf("promise 3: %s stores a write with token %d; the last grant has %d, and live is %v", s.name, a.Token, g.token, s.live)
	}
	if a.Seq != s.next() {
		w.failf("promise 2: %s stores number %d, and its next is %d", s.name, a.Seq, s.next())
	}
	var b *batch
	for len(events) > 0 {
		var event []byte
		event, events, _ = wire.NextEvent(events)
		b = l.batches[binary.BigEndian.Uint64(event)]
		if position := binary.BigEndian.Uint64(event[8:]); position != uint64(s.next()) {
			w.failf("promise 6: event %d of %s is item %d of its source", s.next(), s.name, position)
		}
		s.events = append(s.events, event)
	}
	if b.stored || b.answered || b.stream != s || b.seq != a.Seq || b.seq+wire.Seq(b.count) != s.next() {
		w.failf("promise 6: %s stores %d events at %d for the batch %+v", s.name, a.Count, a.Seq, *b)
	}
	b.stored, s.cursor = true, a.Cursor
}

// compare checks that a repeated append is the one that was stored.
func (l *ledger) compare(a wire.Append, events []byte) {
	for _, stored := range l.byID[a.Shard].events[a.Seq-1:][:a.Count] {
		var event []byte
		if event, events, _ = wire.NextEvent(events); !bytes.Equal(event, stored) {
			l.w.failf("promise 6: number %d of shard %d was sent with two contents", a.Seq, a.Shard)
		}
	}
}

// granted checks a grant as its worker hears of it.
func (l *ledger) granted(k *worker, lease *holder.Lease) {
	s := l.stream(lease.Shard)
	g := s.grant(lease.Token)
	// A grant that ended within its own entry is never seen here, and stores nothing.
	if g == nil && lease.Token < s.lastGrant().token {
		return
	}
	if g == nil || g.lease != nil || g.worker != "" && g.worker != k.label {
		l.w.failf("promise 3: %v is granted %s with token %d, which is not its own: %+v", k, s.name, lease.Token, g)
	}
	if lease.Next() != g.first || !bytes.Equal(lease.Cursor(), g.cursor) {
		l.w.failf("promise 2: the grant of %s says number %d and cursor %x, not %d and %x", s.name, lease.Next(), lease.Cursor(), g.first, g.cursor)
	}
	g.lease = lease
}

// answered checks what a worker is told about an append.
func (l *ledger) answered(a holder.Answer) {
	b := l.batches[a.Tag]
	if b.answered || a.Outcome == holder.Unknown || b.stored != (a.Outcome == holder.Stored) || a.Seq != b.seq {
		l.w.failf("promises 1 and 6: the batch %+v of %s gets the answer %+v", *b, b.stream.name, a)
	}
	if b.answered, b.outcome = true, a.Outcome; b.stored {
		b.stream.confirmed = max(b.stream.confirmed, b.seq+wire.Seq(b.count)-1)
	}
}

// read checks a stream's tail as a reader sees it. confirmed is as it was when the read began.
func (l *ledger) read(info *pb.ShardInfo, confirmed wire.Seq) {
	s, next := l.stream(info.GetShard()), wire.Seq(info.GetNext())
	if next <= confirmed || next > s.next() {
		l.w.failf("promises 2 and 7: a read of %s ends before %d, but %d was confirmed and %d is next", s.name, next, confirmed, s.next())
	}
	s.confirmed = max(s.confirmed, next-1)
	l.w.counts["read"]++
}

// holding checks promise 5 after a worker has taken a step, the only time when Held can turn true in it.
func (l *ledger) holding(k *worker) {
	if l.w.setup.wildClocks {
		return
	}
	for _, mine := range k.leases {
		if !k.holds(mine) {
			continue
		}
		for _, other := range l.w.workers {
			for _, theirs := range other.leases {
				if theirs != mine && theirs.ID == mine.ID && other.holds(theirs) {
					l.w.failf("promise 5: %s is held by %v with token %d and by %v with token %d", mine.Shard, k, mine.Token, other, theirs.Token)
				}
			}
		}
	}
}
