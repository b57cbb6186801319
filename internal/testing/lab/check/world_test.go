package check

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/testing/lab/record"
	"github.com/driftproof/driftproof/internal/testing/lab/report"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
	"github.com/driftproof/driftproof/internal/testing/lab/source"
)

const (
	s, ms = time.Second, time.Millisecond
	epoch = record.Time(1_800_000_000 * s)
)

// world is a made-up run. Times count from the epoch: the timed part is from 1 s to 11 s, and
// the lease is 2 s. A test changes what it likes before it calls judge.
type world struct {
	t       *testing.T
	in      Input
	source  *source.Source
	entries map[int][]entry // by machine
	alive   map[int]time.Duration
	busy    map[int]int64
	servers [2][]driftproof.Event
	probes  []record.Probe // the final reads
}

type entry struct {
	at    time.Duration
	write func(*record.Writer, record.Time)
}

func wall(t time.Duration) time.Time { return time.Unix(0, int64(epoch.Add(t))) }

func newWorld(t *testing.T) *world {
	sc, err := scenario.Parse([]byte(`
seed = 1
warmup = "1s"
duration = "10s"
[fleet]
machines = 2
workers = 2
shards = 2
lease = "2s"
[traffic]
rate = 400
hot = [300]
`))
	if err != nil {
		t.Fatal(err)
	}
	return &world{
		t: t, in: Input{Scenario: sc, Epoch: wall(0), End: wall(12 * s)}, source: source.New(sc),
		entries: map[int][]entry{0: nil, 1: nil, record.Readers: nil}, alive: map[int]time.Duration{}, busy: map[int]int64{},
	}
}

func (w *world) at(machine int, t time.Duration, write func(*record.Writer, record.Time)) {
	w.entries[machine] = append(w.entries[machine], entry{t, write})
}

func (w *world) note(t time.Duration, n record.Note) {
	w.at(record.Readers, t, func(r *record.Writer, at record.Time) { r.Note(at, n) })
}

// holder is a lease in a world.
type holder struct {
	*world
	machine int
	grant   record.Grant
	id      record.Lease
	granted time.Duration
	stream  source.Stream
}

func (w *world) grant(machine int, t time.Duration, token uint64, from source.Stream) *holder {
	h := &holder{world: w, machine: machine, granted: t, stream: from}
	h.grant = record.Grant{Shard: from.Shard, Worker: uint32(machine), Token: token, Next: from.N + 1, Held: true}
	if from.N > 0 {
		h.grant.Cursor = from.AppendCursor(nil)
	}
	w.at(machine, t, func(r *record.Writer, at record.Time) { h.id = r.Grant(at, h.grant) })
	return h
}

// store puts the holder's next event on the servers, without telling it.
func (h *holder) store() {
	e := driftproof.Event{
		Shard: source.Name(h.stream.Shard), Seq: driftproof.Seq(h.stream.N + 1), Token: driftproof.Token(h.grant.Token),
		Data: h.source.AppendPayload(nil, h.stream.Shard, h.stream.N),
	}
	h.servers[0], h.servers[1] = append(h.servers[0], e), append(h.servers[1], e)
	h.source.Advance(&h.stream)
}

func (h *holder) answer(t time.Duration, outcome record.Outcome, seq uint64) {
	h.at(h.machine, t, func(r *record.Writer, at record.Time) {
		r.Answer(at, record.Answer{Lease: h.id, Outcome: outcome, First: seq, Events: 1})
	})
}

// work stores the events that are due before a time, and confirms each 2 ms after it could be sent.
func (h *holder) work(until time.Duration) *holder {
	for h.stream.Due < until {
		h.answer(max(h.stream.Due, h.granted)+2*ms, record.Stored, h.stream.N+1)
		h.store()
	}
	return h
}

func (h *holder) held(t time.Duration) {
	h.at(h.machine, t, func(r *record.Writer, at record.Time) { r.Held(at, h.id, at) })
}

func (h *holder) end(t time.Duration, how record.End) {
	h.at(h.machine, t, func(r *record.Writer, at record.Time) { r.End(at, h.id, how) })
}

// story is a run that keeps every promise. Machine 1 holds the cold shard throughout. Machine 0
// holds the hot one and is killed at 4 s, with one event stored but not confirmed. Machine 1 takes
// it over at 7 s.
type story struct {
	*world
	cold, old, successor *holder
}

func newStory(t *testing.T) *story {
	w := newWorld(t)
	hot := w.source.Hot(0, 0)
	st := &story{world: w}
	st.cold = w.grant(1, -500*ms, 1, w.source.Stream(1-hot)).work(source.Never)
	st.old = w.grant(0, -200*ms, 2, w.source.Stream(hot)).work(4*s - 10*ms)
	st.old.held(3900 * ms)
	st.old.store()
	st.successor = w.grant(1, 7*s, 5, st.old.stream).work(source.Never)
	w.alive[0] = 4*s - ms
	w.in.Faults = []Fault{{Start: wall(4 * s), Machines: []int{0}, Ends: true}}
	return st
}

// change edits the hot shard's event with this number on both servers.
func (st *story) change(seq uint64, edit func(events []driftproof.Event, i int) []driftproof.Event) {
	for server, events := range st.servers {
		st.servers[server] = edit(events, slices.IndexFunc(events, func(e driftproof.Event) bool {
			return e.Shard == source.Name(st.old.grant.Shard) && uint64(e.Seq) == seq
		}))
	}
}

func (w *world) writeRecords() string {
	dir := w.t.TempDir()
	if err := record.SetEpoch(dir, wall(0)); err != nil {
		w.t.Fatal(err)
	}
	for machine, entries := range w.entries {
		r, err := record.CreateAt(dir, machine, epoch.Add(-s))
		if err != nil {
			w.t.Fatal(err)
		}
		slices.SortStableFunc(entries, func(a, b entry) int { return int(a.at - b.at) })
		for _, e := range entries {
			e.write(r, epoch.Add(e.at))
		}
		alive := record.At(w.in.End)
		if t, died := w.alive[machine]; died {
			alive = epoch.Add(t)
		}
		r.SetStatus(alive, 0, 0, w.busy[machine])
		if err := r.Close(); err != nil {
			w.t.Fatal(err)
		}
	}
	return dir
}

func (w *world) judge() *report.Report {
	var v violations
	var sums []summary
	for i, events := range w.servers {
		c := newCopy("server "+string(rune('A'+i)), w.source, &v, 1)
		for j := range events {
			c.shares[0].add(&events[j])
		}
		sums = append(sums, c.summary())
	}
	back := agree(sums, &v)
	back.Probes = w.probes
	if w.in.Dirs == nil {
		w.in.Dirs = []string{w.writeRecords()}
	}
	w.in.ReadBacks = []string{filepath.Join(w.t.TempDir(), "back")}
	f, err := os.Create(w.in.ReadBacks[0])
	if err != nil {
		w.t.Fatal(err)
	}
	defer f.Close()
	if err := back.write(f); err != nil {
		w.t.Fatal(err)
	}
	r := new(report.Report)
	if err := Run(w.t.Context(), w.in, r); err != nil {
		w.t.Fatal(err)
	}
	return r
}
