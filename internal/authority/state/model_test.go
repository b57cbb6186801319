package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// model is the rules of leases and appends, in maps and with no care for cost. It predicts appends,
// settlements and the ends of sessions, and judges every grant. It sees only the machine's exported API.
type model struct {
	tb       testing.TB
	m        *Machine
	now      time.Duration
	sessions map[uint64]*modelSession // by secret
	streams  map[wire.ShardID]*modelStream
	seen     map[string]int // what has been exercised
}

type modelSession struct {
	id                       *pb.Session
	lease, deadline          time.Duration
	number, counter, version uint64
	ended                    bool
}

type modelStream struct {
	holder    *modelSession // nil once released
	revoked   bool
	notBefore time.Duration // of the next grant, if revoked
	token     wire.Token
	tokens    []wire.Token // of each event
	cursor    string
	queue     []*modelSession
}

func (s *modelStream) live() bool { return s.holder != nil && !s.holder.ended && !s.revoked }

func (md *model) stream(id wire.ShardID) *modelStream {
	if md.streams[id] == nil {
		md.streams[id] = &modelStream{}
	}
	return md.streams[id]
}

func (md *model) extend(s *modelSession) { s.deadline = md.now + s.lease*11/10 + wire.TickCap }

// command follows one request and its response.
func (md *model) command(r *pb.Request, response *pb.Response) {
	u := response.GetUpdate()
	if id := r.GetCloseSession().GetSession(); id != nil && md.sessions[id.Secret].id.Opened == id.Opened {
		md.sessions[id.Secret].ended = true
	}
	if u == nil {
		return
	}
	s := md.sessions[u.Session.Secret]
	if s == nil || s.id.Opened != u.Session.Opened {
		if s != nil && !s.ended {
			md.tb.Fatal("two live sessions have one secret")
		}
		s = &modelSession{id: u.Session, lease: time.Duration(r.GetOpenSession().GetLeaseMs()) * time.Millisecond}
		md.sessions[u.Session.Secret] = s
		md.extend(s)
	}
	if s.ended {
		md.tb.Fatalf("an ended session was answered: %v", r)
	}
	if n := r.GetRenew().GetNumber(); n > s.number && u.HoldMs > 0 {
		s.number = n
		md.extend(s)
	}
	if r.GetAcquire().GetCounter()+r.GetRelease().GetCounter()+r.GetJoinPool().GetCounter() != s.counter+1 {
		return
	}
	s.counter++
	for _, name := range r.GetAcquire().GetShards() {
		if id, _ := md.m.Lookup(name); r.GetAcquire().Wait {
			md.stream(id).queue = append(md.stream(id).queue, s)
		}
	}
	for _, l := range r.GetRelease().GetLeases() {
		if st := md.stream(wire.ShardID(l.ShardId)); st.holder == s && st.token == wire.Token(l.Token) {
			st.holder = nil
		}
	}
}

// notices follows the changes that an entry made.
func (md *model) notices(out *Outcome) {
	for _, n := range out.Notices {
		if s := md.sessions[uint64(n.Secret)]; n.Version == wire.SessionEnded {
			if !s.ended && md.now < s.deadline {
				md.tb.Fatalf("a session ended %v early", s.deadline-md.now)
			}
			s.ended = true
		}
	}
	// One entry may revoke from, and then grant to, several sessions. Their order is that of tokens.
	type owned struct {
		*pb.Change
		s *modelSession
	}
	var changes []owned
	for _, n := range out.Notices {
		if s := md.sessions[uint64(n.Secret)]; !s.ended {
			for _, c := range md.m.Query(request(&pb.ChangesRequest{Session: s.id, Have: s.version})).GetUpdate().Changes {
				if s.version++; c.Version != s.version {
					md.tb.Fatalf("version %d follows %d", c.Version, s.version-1)
				}
				changes = append(changes, owned{c, s})
			}
			if s.version != n.Version {
				md.tb.Fatalf("a notice says version %d of %d", n.Version, s.version)
			}
		}
	}
	slices.SortStableFunc(changes, func(a, b owned) int { return int(a.Token) - int(b.Token) })
	for _, c := range changes {
		md.change(c.s, c.Change)
	}
	for _, st := range md.streams {
		for i, s := range st.queue {
			if !s.ended && slices.Index(st.queue, s) != i {
				md.tb.Fatal("a second place in one queue was not refused")
			}
		}
	}
	for _, r := range out.Ended {
		if first, end := md.stream(r.Shard).stored(r.Token); first != r.First || end != r.End {
			md.tb.Fatalf("%+v; want [%d, %d)", r, first, end)
		}
	}
	for _, s := range md.sessions {
		if !s.ended && s.deadline <= md.now {
			md.tb.Fatal("a session outlived its deadline")
		}
	}
}

func (md *model) change(s *modelSession, c *pb.Change) {
	md.seen[c.Kind.String()]++
	st := md.stream(wire.ShardID(c.ShardId))
	st.queue = slices.DeleteFunc(st.queue, func(w *modelSession) bool { return w.ended })
	switch c.Kind {
	case pb.Change_KIND_GRANTED:
		switch {
		case st.holder != nil && !st.holder.ended && (!st.revoked || md.now < st.notBefore):
			md.tb.Fatalf("granted while the last holder may still hold it: %v", c)
		case len(st.queue) > 0 && st.queue[0] != s:
			md.tb.Fatalf("granted out of turn: %v", c)
		case wire.Token(c.Token) <= st.token || c.Next != uint64(len(st.tokens)+1) || string(c.Cursor) != st.cursor:
			md.tb.Fatalf("%v after %+v", c, st)
		}
		st.holder, st.token, st.revoked = s, wire.Token(c.Token), false
		fallthrough
	case pb.Change_KIND_WITHDRAWN:
		if i := slices.Index(st.queue, s); i >= 0 {
			st.queue = slices.Delete(st.queue, i, i+1)
		}
	case pb.Change_KIND_REFUSED: // only a second place in one queue may be
		id, _ := md.m.Lookup(c.Shard)
		queue := md.stream(id).queue
		last := len(queue) - 1
		if last < 0 || queue[last] != s || slices.Index(queue, s) == last {
			md.tb.Fatalf("refused for no reason: %v", c)
		}
		md.stream(id).queue = queue[:last]
	case pb.Change_KIND_REVOKED:
		st.revoked, st.notBefore = true, s.deadline
	}
}

// stored returns a token's numbers, or zeros.
func (s *modelStream) stored(token wire.Token) (first, end wire.Seq) {
	for i, t := range s.tokens {
		if t == token {
			if end = wire.Seq(i + 2); first == 0 {
				first = wire.Seq(i + 1)
			}
		}
	}
	return first, end
}

func (md *model) append(a wire.Append, got wire.Status) {
	st, want := md.stream(a.Shard), wire.Stored
	first, end := st.stored(a.Token)
	switch next := wire.Seq(len(st.tokens) + 1); {
	case !st.live() || st.token != a.Token || st.holder.id.Secret != uint64(a.Secret):
		want = wire.Fenced
	case a.Seq > next:
		want = wire.OutOfOrder
	case first <= a.Seq && a.Seq+wire.Seq(a.Count) <= end:
		want = wire.Repeated
	case a.Seq < next:
		want = wire.Conflict
	case st.cursor != "" && len(a.Cursor) == 0:
		want = wire.CursorRequired
	default:
		st.tokens, st.cursor = append(st.tokens, slices.Repeat([]wire.Token{a.Token}, int(a.Count))...), string(a.Cursor)
	}
	if got != want {
		md.tb.Fatalf("%+v: %v, want %v", a, got, want)
	}
	md.seen[fmt.Sprint(want)]++
}

func (md *model) checkSettle(id wire.ShardID) {
	st := md.stream(id)
	_, wantEnd := st.stored(st.token)
	if ended, end, older := md.m.Settle(id, st.token); ended == st.live() || (!older && end != wantEnd) {
		md.tb.Fatalf("shard %d settles as %v, %d; want %+v", id, ended, end, st)
	}
	for back := wire.Token(1); back < min(st.token, 10); back++ {
		_, wantEnd := st.stored(st.token - back)
		if ended, end, older := md.m.Settle(id, st.token-back); !ended || (!older && end != wantEnd) {
			md.tb.Fatalf("shard %d settles %d tokens back as %v, %d; want %+v", id, back, ended, end, st)
		}
	}
}
