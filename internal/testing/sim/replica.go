package sim

import (
	"bytes"
	"io"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/consensus"
	"github.com/driftproof/driftproof/internal/lanes"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/state"
	"github.com/driftproof/driftproof/internal/wire"
)

// replica is a server's application, joined up as package replica does it. It lasts for one life.
type replica struct {
	server *server

	view    consensus.View
	ledIn   uint64 // the last term in which this life led
	lanes   lanes.Lanes
	machine *state.Machine // nil until a snapshot is restored
	applied uint64
	outcome state.Outcome
	queries []*query
}

// query waits for a round of ReadIndex, unless that is 0, and then for an entry to be applied.
type query struct {
	round, index uint64
	request      *pb.Request
	reply        func(*pb.Response)
}

const (
	announceEvery = 300 * time.Millisecond
	queryPatience = time.Second
)

// Changed implements consensus.Proposer.
func (r *replica) Changed(v consensus.View) {
	s := r.server
	if r.view = v; !v.Leading {
		r.lanes.Lead(0)
		return
	}
	s.w.ledger.led(s, v.Term)
	if r.lanes.Lead(v.Term); r.ledIn != v.Term {
		r.ledIn = v.Term
		s.w.note("leads", s)
		r.announce(v.Term)
		if s.w.setup.windowBytes > 0 {
			s.after(0, func() { r.steward(v.Term, map[uint64]sets.Report{}) })
		}
	}
}

func (r *replica) announce(term uint64) {
	if s := r.server; r.lanes.Term() == term {
		for _, d := range s.w.doors() {
			s.w.send(&s.process, d.process, func() { d.follow(s, term) })
		}
		r.announceLayout()
		s.after(announceEvery, func() { r.announce(term) })
	}
}

func (r *replica) announceLayout() {
	if s := r.server; r.machine != nil {
		index, set := r.applied, r.machine.Layout().GetSets()[0]
		for _, k := range s.w.workers {
			s.w.send(&s.process, &k.process, func() { k.door.hearLayout(index, set) })
		}
	}
}

// Propose implements consensus.Proposer.
func (r *replica) Propose(term uint64, now clock.Instant) [][]byte {
	if r.lanes.Term() != term {
		return nil
	}
	r.lanes.Idle = r.machine != nil && !r.machine.HasSessions()
	return r.lanes.Next(now, r.machine != nil && r.machine.HasWork())
}

func (s *server) enqueue(term uint64, entry []byte) {
	e, err := wire.ParseEntry(entry)
	s.w.check(err, "parsing a bundle")
	if term == s.lanes.Term() && s.lanes.Add(e.Kind, entry) {
		s.core.Wake()
		s.advance()
	}
}

// Restore implements consensus.Applier.
func (r *replica) Restore(index uint64, from io.Reader) error {
	w := r.server.w
	snapshot, err := io.ReadAll(from)
	if err != nil {
		return err
	}
	if index > foundingIndex && (index > w.ledger.last() || digest(snapshot) != w.ledger.log[index].state) {
		w.failf("promise 2: %v restores a snapshot that is not the state after entry %d", r.server, index)
	}
	if r.machine != nil {
		w.note("catches up from a snapshot", r.server)
	}
	r.machine, err = state.Load(bytes.NewReader(snapshot))
	r.applied = index
	r.server.node.feed()
	return err
}

// Apply implements consensus.Applier.
func (r *replica) Apply(entries []consensus.Entry) {
	s, out := r.server, &r.outcome
	for _, e := range entries {
		if e.Index != r.applied+1 {
			s.w.failf("promise 2: %v applies entry %d after %d", s, e.Index, r.applied)
		}
		r.applied, out.Quiet = e.Index, e.Term != r.ledIn
		s.w.check(r.machine.Apply(e.Index, e.Data, out), "applying an entry")
		s.w.ledger.applied(s, entryID{e.Index, e.Term}, e.Data, out.Statuses)
		if s.node.feed(); !out.Quiet {
			r.answer(e)
		}
		if s.w.setup.snapshotsAt(e.Index) {
			r.snapshot(e.Index)
		}
	}
}

func (r *replica) answer(applied consensus.Entry) {
	s, w, out := r.server, r.server.w, &r.outcome
	e, err := wire.ParseEntry(applied.Data)
	if err != nil { // consensus's own entry
		r.notify(r.machine.Unacked())
		return
	}
	r.lanes.Applied(applied.Term, e.Kind, len(applied.Data))
	if out.Sets {
		r.announceLayout()
	}
	if e.Kind != wire.KindTick && e.Kind != wire.KindDeal && w.ledger.bundles[e.Number] != nil {
		b, answer := w.ledger.bundles[e.Number], results{slices.Clone(out.Statuses), out.Responses}
		for i, status := range answer.statuses {
			if status == wire.Repeated { // the ledger has compared the bytes
				answer.statuses[i] = wire.Stored
			}
		}
		w.send(&s.process, b.door.process, func() { b.answered(answer) })
	}
	r.notify(out.Notices)
}

func (r *replica) notify(notices []wire.Notice) {
	s := r.server
	for _, n := range notices {
		for _, k := range s.w.workers {
			if k.secret == n.Secret {
				s.w.send(&s.process, &k.process, func() { k.step(func() { k.core.Notice(n) }) })
			}
		}
	}
}

// snapshot opens a snapshot now and writes it later, after more entries have been applied.
func (r *replica) snapshot(index uint64) {
	s, open := r.server, r.machine.BeginSnapshot()
	s.after(s.w.skewed(500*time.Millisecond), func() {
		data := readSnapshot(open)
		if digest(data) != s.w.ledger.log[index].state {
			s.w.failf("promise 2: the state of %v after entry %d differs from that of a server that never restarted", s, index)
		}
		description, wanted := s.core.DescribeSnapshot(index)
		if !wanted {
			return
		}
		s.onDisk(func() error { return s.jobs.SaveSnapshot(description, writing(data)) }, func(err error) {
			if err == nil {
				s.core.SnapshotSaved(index)
			}
		})
	})
}

func writing(data []byte) func(io.Writer) error {
	return func(to io.Writer) error {
		_, err := to.Write(data)
		return err
	}
}

func readSnapshot(open *state.Snapshot) (all []byte) {
	var chunk []byte
	for done := false; !done; {
		chunk, done = open.Next(chunk)
		all = append(all, chunk...)
	}
	return all
}

func unavailable() *pb.Response { return pb.Failure(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "ask again")) }

func (s *server) query(request *pb.Request, reply func(*pb.Response)) {
	q := &query{request: request, reply: reply}
	if changes := request.GetChanges(); changes != nil {
		q.index = changes.GetSession().GetOpened()
	} else {
		q.round = s.core.Read()
	}
	s.queries = append(s.queries, q)
	s.after(queryPatience, func() { s.finish(q, unavailable) })
	s.answerQueries()
	s.advance()
}

func (r *replica) finish(q *query, response func() *pb.Response) {
	if i := slices.Index(r.queries, q); i >= 0 {
		r.queries = slices.Delete(r.queries, i, i+1)
		q.reply(response())
	}
}

func (r *replica) readIndexed(result consensus.ReadResult) {
	for _, q := range slices.Clone(r.queries) {
		switch {
		case q.round == 0 || q.round > result.Round:
		case result.Err != nil:
			r.finish(q, unavailable)
		default:
			q.round, q.index = 0, result.Index
		}
	}
	r.answerQueries()
}

func (r *replica) answerQueries() {
	for _, q := range slices.Clone(r.queries) {
		if q.round == 0 && r.machine != nil && q.index <= r.applied {
			r.finish(q, func() *pb.Response { return r.respond(q.request) })
		}
	}
}

func (r *replica) respond(request *pb.Request) *pb.Response {
	if request.GetSettle() == nil {
		return r.machine.Query(request)
	}
	settled := &pb.SettleResponse{}
	for _, l := range request.GetSettle().GetLeases() {
		id, token := wire.ShardID(l.GetShardId()), wire.Token(l.GetToken())
		ended, end, older := r.machine.Settle(id, token)
		if older {
			end = r.server.w.ledger.ended[wire.Range{Shard: id, Token: token}]
		}
		settled.Settlements = append(settled.Settlements, &pb.Settlement{Ended: ended || older, End: uint64(end)})
	}
	return &pb.Response{Body: &pb.Response_Settle{Settle: settled}}
}
