package nodesim

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/testing/lab/check"
	"github.com/driftproof/driftproof/internal/testing/lab/record"
)

type (
	seq   = driftproof.Seq
	token = driftproof.Token
)

const pool, poolShards = "pool", 4

// These are free for the run's own checks, since no worker asks for them.
const probeShard, busyShard = "named/p", "named/q"

var (
	namedShards = []string{"named/a", "named/b", "named/c"}
	// leasedShards each have a lease of their own.
	leasedShards = append([]string{"pool/0", "pool/1", "pool/2", "pool/3", probeShard, busyShard}, namedShards...)
	allShards    = slices.Concat(leasedShards, blockShards)
)

// ledger has all that clients sent and were told. What one answer can show to be wrong fails the run
// at once. The order of the calls is judged at the end, by the checker that driftlab uses.
type ledger struct {
	w               *world
	confirmedEvents atomic.Int64

	mu      sync.Mutex
	streams map[string]*stream
	calls   []*check.Call
	large   int // bytes sent in large events
}

type stream struct {
	bounds
	sent   map[place]*batch
	stored map[seq]*batch // confirmed or read
	grants []*check.Call
	steps  []*step // of a block
	// revoking is the highest token that an operator has asked to revoke.
	revoking token
	// trimmed is the highest number that an operator has asked to trim below. Once a rule is gone, nothing else may delete more.
	trimmed seq
	// offers has an element for each number from 1, and the limits are those of a rule that may be in force.
	offers   []offer
	maxBytes int
	maxAge   time.Duration
}

// bounds is what a client may count on about a stream at some moment.
type bounds struct {
	// end is one past the last event that was confirmed or read.
	end seq
	// Events below gone must have been deleted. Those below asked may have been, or any if ruled says that an age limit may be in force.
	gone, asked seq
	ruled       bool
}

func (b bounds) deletable() seq {
	if b.ruled {
		return math.MaxUint64
	}
	return b.asked
}

type place struct {
	token token
	seq   seq
}

type batch struct {
	token  token
	first  seq
	events [][]byte
	call   *check.Call
	// hasSubjects says that the events were sent as ledger.messages splits them.
	hasSubjects bool
}

func (b *batch) end() seq       { return b.first + seq(len(b.events)) }
func (b *batch) cursor() []byte { return []byte(b.call.Data) }

func newLedger(w *world) *ledger {
	l := &ledger{w: w, streams: map[string]*stream{}}
	for _, name := range slices.Concat(allShards, inboxShards, []string{blockName(0), blockName(1)}) {
		l.streams[name] = &stream{bounds: bounds{end: 1, gone: 1, asked: 1}, sent: map[place]*batch{}, stored: map[seq]*batch{}}
	}
	return l
}

func (l *ledger) now() record.Time { return record.At(epoch).Add(l.w.now()) }

func (l *ledger) with(shard string, f func(*stream)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s := l.streams[shard]; s != nil {
		f(s)
	} else {
		l.w.failf("there is a shard %q that nobody made", shard)
	}
}

func (l *ledger) bounds() map[string]bounds {
	all := map[string]bounds{}
	names := allShards
	if l.w.setup.Publishes {
		names = slices.Concat(names, inboxShards)
	}
	for _, name := range names {
		l.with(name, func(s *stream) { all[name] = s.bounds })
	}
	return all
}

// add needs l.mu.
func (l *ledger) add(p record.Probe) *check.Call {
	c := &check.Call{Probe: p, Returned: l.now()}
	l.calls = append(l.calls, c)
	return c
}

func (l *ledger) noteGrant(shard string, t token, next seq, cursor []byte, began record.Time) {
	l.with(shard, func(s *stream) {
		s.grants = append(s.grants, l.add(record.Probe{Shard: shard, Call: record.CallAcquire, Began: began, Token: uint64(t), Seq: uint64(next), Data: string(cursor)}))
	})
}

// granted notes a lease, and returns what to call now and then, to note whether it is held.
func (l *ledger) granted(lease *driftproof.Lease, began record.Time) (look func()) {
	var held *check.Call
	l.noteGrant(lease.Shard(), lease.Token(), lease.Next(), lease.Cursor(), began)
	return func() {
		before := l.now()
		if l.w.setup.Sheltered {
			l.checkKept(lease)
		}
		if !lease.Held() || l.w.setup.WildClocks {
			return
		}
		l.with(lease.Shard(), func(*stream) {
			if held == nil {
				held = l.add(record.Probe{Shard: lease.Shard(), Call: record.CallHeld, Token: uint64(lease.Token()), HeldFrom: l.now()})
			}
			held.HeldUntil = max(held.HeldUntil, before)
		})
	}
}

// checkKept requires that a lease ends only because its holder, its pool or an operator asked for that.
func (l *ledger) checkKept(lease *driftproof.Lease) {
	held, draining, err := lease.Held(), context.Cause(lease.Draining()), lease.Err()
	l.with(lease.Shard(), func(s *stream) {
		asked := lease.Token() <= s.revoking || errors.Is(draining, driftproof.ErrRecalled)
		if !asked && (errors.Is(err, driftproof.ErrLost) || !held && draining == nil) {
			l.w.failf("promise 8: token %d of %s is no longer held (%v), and only storage nodes have had faults", lease.Token(), lease.Shard(), err)
		}
	})
}

func (l *ledger) revoked(shard string, t token, began record.Time) {
	l.with(shard, func(*stream) {
		l.add(record.Probe{Shard: shard, Call: record.CallRevoke, Began: began, Token: uint64(t)})
	})
}

// offer makes up the next batch of a lease. Its outcome is unknown until answered is called.
func (l *ledger) offer(d dice, shard string, t token, first seq) *batch {
	b := &batch{token: t, first: first}
	l.with(shard, func(s *stream) {
		// Large events go mostly to one stream, so that it takes several pages.
		large := l.large < l.w.setup.LargeBytes && (d.chance(0.01) || (shard == allShards[0] || l.w.setup.LargeBytes == floodBytes) && d.chance(0.4))
		for i := range seq(pick(d, 1, 1, 1, 2, 3, 8)) {
			size := pick(d, 0, 10, 200, 600)
			if large {
				size = d.IntN(pick(d, 30<<10, 400<<10))
				l.large += size
			}
			b.events, s.sent[place{t, first + i}] = append(b.events, payload(d, label(shard, t, first+i), size)), b
			s.noteOffer(first+i, offer{l.w.now(), len(b.events[i])})
		}
		b.call = l.add(record.Probe{Shard: shard, Call: record.CallAppend, Began: l.now(), Outcome: record.Unknown, Token: uint64(t),
			Seq: uint64(first), More: uint64(len(b.events) - 1), Data: fmt.Sprint("cursor ", len(l.calls))})
	})
	return b
}

// label is how each event begins.
func label(shard string, t token, n seq) string { return fmt.Sprint(shard, " ", t, " ", n, " ") }

// payload is a label and then noise, half of which compresses.
func payload(d dice, label string, size int) []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], d.Uint64())
	data := append([]byte(label), make([]byte, size)...)
	_, _ = rand.NewChaCha8(seed).Read(data[len(label):][:size/2]) // it never fails
	return data
}

func (l *ledger) answered(b *batch, err error) {
	l.with(b.call.Shard, func(s *stream) {
		notStored, unknown := errors.Is(err, driftproof.ErrNotStored), errors.Is(err, driftproof.ErrOutcomeUnknown)
		switch b.call.Returned = l.now(); {
		case err == nil:
			b.call.Outcome = record.Stored
			l.confirmedEvents.Add(int64(len(b.events)))
			l.isStored(s, b)
		case notStored == unknown, errors.Is(err, driftproof.ErrConflict):
			l.w.failf("promise 6: %v was answered with: %v", b, err)
		case notStored:
			if b.call.Outcome = record.NotStored; s.stored[b.first] == b {
				l.w.failf("promise 6: %v has been read, and was then answered with: %v", b, err)
			}
		}
	})
}

func (b *batch) String() string {
	return fmt.Sprintf("the batch %d to %d of %s under token %d", b.first, b.end()-1, b.call.Shard, b.token)
}

func (l *ledger) isStored(s *stream, b *batch) {
	for n := b.first; n < b.end(); n++ {
		if other := s.stored[n]; other != nil && other != b {
			l.w.failf("promises 1 and 2: both %v and %v were confirmed or read", other, b)
		}
		s.stored[n] = b
	}
	s.end = max(s.end, b.end())
}

// saw checks an event that a reader got, and reports whether it ends its batch.
func (l *ledger) saw(who string, e driftproof.Event) (endsBatch bool) {
	if isPublished(e) {
		l.w.sawPublished(who, e)
		return true
	}
	l.with(e.Shard, func(s *stream) {
		switch b := s.sent[place{e.Token, e.Seq}]; {
		case b == nil || e.Subject != b.subjectOf(e.Seq) || !bytes.Equal(e.Data, b.events[e.Seq-b.first][len(e.Subject):]):
			l.w.failf("promise 2: %s got %.40q as number %d of %s under token %d, which nobody sent", who, e.Data, e.Seq, e.Shard, e.Token)
		case b.call.Outcome == record.NotStored:
			l.w.failf("promise 6: %s got %v, which was reported as not stored", who, b)
		default:
			l.isStored(s, b)
			endsBatch = e.Seq+1 == b.end()
		}
	})
	return endsBatch
}

// startsAt checks the word that a stream's events below first are deleted.
func (l *ledger) startsAt(who, shard string, first seq) {
	l.with(shard, func(s *stream) {
		if l.checkAge(who, shard, s, first); first > s.deletable() {
			l.w.failf("%s found %s deleted below number %d, and that was asked for only below %d", who, shard, first, s.asked)
		}
	})
}

// endsAt notes a fresh look at a stream's end. was is from when that call began.
func (l *ledger) endsAt(who, shard string, next seq, was bounds, began record.Time) {
	if next < was.end {
		l.w.failf("promise 1: %s found that %s ends at number %d, after number %d was confirmed or read", who, shard, next-1, was.end-1)
	}
	l.with(shard, func(*stream) {
		l.add(record.Probe{Shard: shard, Call: record.CallEnd, Began: began, Seq: uint64(next - 1)})
	})
}

// judge checks the order of all calls. Each shard must have been granted since its last append with no answer.
func (l *ledger) judge() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, name := range allShards {
		s := l.streams[name]
		slices.SortFunc(s.grants, func(a, b *check.Call) int { return cmp.Compare(a.Token, b.Token) })
		var calls []check.Call
		for _, c := range l.calls {
			if c.Shard == name {
				calls = append(calls, s.resolve(*c))
			}
		}
		for _, violation := range check.Calls(record.At(epoch), calls) {
			for _, c := range calls {
				l.w.notef("%.4f to %.4f: %s with token %d, number %d+%d, outcome %d, %q", c.Began.Sub(record.At(epoch)).Seconds(),
					c.Returned.Sub(record.At(epoch)).Seconds(), c.Call, c.Token, c.Seq, c.More, c.Outcome, c.Data)
			}
			l.w.failf("%s", violation)
		}
	}
}

// resolve gives an append with no answer the outcome that the next grant shows, which spares the checker a search.
func (s *stream) resolve(c check.Call) check.Call {
	if c.Call != record.CallAppend || c.Outcome != record.Unknown {
		return c
	}
	next := s.grants[slices.IndexFunc(s.grants, func(g *check.Call) bool { return g.Token > c.Token })]
	if c.Outcome, c.Returned = record.NotStored, max(c.Began, next.Returned).Add(time.Nanosecond); c.Seq < next.Seq {
		c.Outcome = record.Stored
	}
	return c
}
