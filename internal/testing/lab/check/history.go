package check

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/testing/lab/record"
	"github.com/driftproof/driftproof/internal/testing/lab/report"
	"github.com/driftproof/driftproof/internal/testing/lab/source"
)

// forever is later than any run, and far enough from overflow to add to.
const forever = record.Time(math.MaxInt64 / 2)

// history is what the records say, less the single answers.
type history struct {
	Input
	faults
	source            *source.Source
	epoch, timed, end record.Time // timed is the start of the timed part
	violations        violations

	processes []*process
	// The leases of shard s are byShard[offsets[s]:offsets[s+1]].
	byShard []*lease
	offsets []uint32

	mu          sync.Mutex // guards the rest while records load
	partial     bool       // a host lost power, and some of its records with it
	reads       map[uint32][]read
	probes      map[string][]probe // by shard
	durations   [record.Metrics]record.Histogram
	lags        map[time.Duration]*record.Histogram // of feeds and groups, by the second of the timed part
	suspensions suspensions
}

type process struct {
	record.Status
	leases []lease // by record.Lease
	cut    bool    // the record is damaged at some point, for a known reason
}

// lease is a grant and all that its worker was told about it.
type lease struct {
	process       *process
	shard, worker uint32
	how           record.End // 0 if it had not ended when its process did
	steady        bool       // its shard was not granted after the epoch
	token         uint64
	cursor        source.Position

	// The answers cover the numbers from next up to answered. Those below confirmed were said to be
	// stored, and those from refused on, if it is not 0, were said not to be.
	next, confirmed, refused, answered uint64

	granted, ended record.Time // as its worker heard
	succeeded      record.Time // when a worker first heard of a later grant, or forever
	held           held
}

// held says that Held() was true at some instant before from, and at one after until. Both are 0 if it never was.
type held struct{ from, until record.Time }

type read struct {
	record.Read
	// least is the index of the read that saw least, among this one and those that began later.
	least int
}

type probe struct {
	record.Probe
	returned record.Time
}

func load(in Input) (*history, error) {
	h := &history{
		Input: in, faults: newFaults(in), source: source.New(in.Scenario),
		epoch: record.At(in.Epoch), timed: record.At(in.Epoch.Add(in.Scenario.Warmup.Duration)), end: record.At(in.End),
		reads: map[uint32][]read{}, probes: map[string][]probe{},
	}
	for _, dir := range in.Dirs {
		statuses, err := record.Statuses(dir)
		if err != nil {
			return nil, err
		}
		for _, s := range statuses {
			h.processes = append(h.processes, &process{Status: s})
		}
	}
	if err := inParallel(len(h.processes), func(_, i int) error { return h.loadProcess(h.processes[i]) }); err != nil {
		return nil, err
	}
	h.partial = h.partial || h.recordsMissing()
	h.indexLeases()
	for _, reads := range h.reads {
		slices.SortFunc(reads, func(a, b read) int { return cmp.Compare(a.Began, b.Began) })
		for i, least := len(reads)-1, len(reads)-1; i >= 0; i-- {
			if reads[i].Last <= reads[least].Last {
				least = i
			}
			reads[i].least = least
		}
	}
	return h, nil
}

// recordsMissing says whether, on separate hosts, a process that a fault ended has no record that
// reaches that moment.
func (h *history) recordsMissing() bool {
	if len(h.Dirs) == 1 {
		return false
	}
	reached := map[int][]*process{}
	for _, p := range h.processes {
		reached[p.Machine] = append(reached[p.Machine], p)
	}
	for machine, hits := range h.hits {
		for _, f := range hits {
			if f.ends && !slices.ContainsFunc(reached[machine], func(p *process) bool {
				return record.At(p.Started) < f.start && record.At(p.At).Add(statusGap) > f.start
			}) {
				return true
			}
		}
	}
	return false
}

// statusGap is the longest that a running process leaves its status alone.
const statusGap = 2 * time.Second

func (h *history) loadProcess(p *process) error {
	err := record.Scan(p.Path, record.Visitor{
		Grant: func(at record.Time, g record.Grant) {
			stream, ok := h.source.Resume(g.Shard%h.source.Shards(), g.Cursor)
			if !ok || stream.Shard != g.Shard || stream.N+1 != g.Next {
				h.violations.add("cursor: token %d of %v was granted with next number %d and the cursor %x, which does not belong there",
					g.Token, name(g.Shard), g.Next, g.Cursor)
			}
			l := lease{
				process: p, shard: stream.Shard, worker: g.Worker, token: g.Token, cursor: stream.Position,
				next: g.Next, confirmed: g.Next, answered: g.Next, granted: at,
			}
			if g.Held {
				l.held.from = at
			}
			p.leases = append(p.leases, l)
		},
		Answer: func(at record.Time, a record.Answer) { h.answer(&p.leases[a.Lease], at, a) },
		Held: func(at record.Time, l record.Lease, since record.Time) {
			held := &p.leases[l].held
			held.from, held.until = cmp.Or(held.from, at), max(held.until, since)
		},
		End: func(at record.Time, l record.Lease, how record.End) { p.leases[l].ended, p.leases[l].how = at, how },
		Note: func(at record.Time, n record.Note) {
			if n.SuspendedSince != 0 {
				h.noteSuspension(p, n.SuspendedSince, at)
			} else {
				h.note(at, n)
			}
		},
	})
	if errors.Is(err, record.ErrDamaged) && len(h.Dirs) > 1 && h.endedBy(p, forever) {
		h.mu.Lock()
		defer h.mu.Unlock()
		p.cut, h.partial, err = true, true, nil
	}
	return err
}

func (h *history) answer(l *lease, at record.Time, a record.Answer) {
	switch a.Outcome {
	case record.Stored:
		if a.First != l.answered {
			h.violations.add("promise 2: under token %d of %v, the append that was due number %d was confirmed with %d",
				l.token, name(l.shard), l.answered, a.First)
		}
		l.confirmed = l.answered + a.Events
	case record.NotStored:
		l.refused = cmp.Or(l.refused, l.answered)
	case record.Unknown:
		if !h.endedBy(l.process, at) && at < h.end {
			h.violations.add("promise 6: under token %d of %v, a running worker was not told whether number %d was stored",
				l.token, name(l.shard), l.answered)
		}
	}
	l.answered += a.Events
}

func (h *history) note(at record.Time, n record.Note) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case n.Read != nil:
		h.reads[n.Read.Shard] = append(h.reads[n.Read.Shard], read{Read: *n.Read})
	case n.Probe != nil:
		h.probes[n.Probe.Shard] = append(h.probes[n.Probe.Shard], probe{*n.Probe, at})
	case n.Durations != nil:
		h.durations[n.Durations.Metric].AddAll(n.Durations)
		if n.Durations.Metric.BySecond() && at >= h.timed {
			h.lagsIn(at.Sub(h.timed).Truncate(time.Second)).AddAll(n.Durations)
		}
	default:
		h.violations.addOfKind(report.Kind(n.Violation), "%s", n.Violation)
	}
}

func (h *history) lagsIn(second time.Duration) *record.Histogram {
	if h.lags == nil {
		h.lags = map[time.Duration]*record.Histogram{}
	}
	if h.lags[second] == nil {
		h.lags[second] = new(record.Histogram)
	}
	return h.lags[second]
}

// indexLeases sorts the leases by shard, by counting.
func (h *history) indexLeases() {
	h.offsets = make([]uint32, h.source.Shards()+1)
	for _, p := range h.processes {
		for i := range p.leases {
			h.offsets[p.leases[i].shard]++
		}
	}
	for s := range h.source.Shards() {
		h.offsets[s+1] += h.offsets[s]
	}
	h.byShard = make([]*lease, h.offsets[h.source.Shards()])
	for _, p := range h.processes {
		for i := range p.leases {
			l := &p.leases[i]
			h.offsets[l.shard]--
			h.byShard[h.offsets[l.shard]] = l
		}
	}
}

// leasesOf puts a shard's leases in the order of their tokens, and fills in what follows from it.
func (h *history) leasesOf(shard uint32) []*lease {
	leases := h.byShard[h.offsets[shard]:h.offsets[shard+1]]
	slices.SortFunc(leases, func(a, b *lease) int { return cmp.Compare(a.token, b.token) })
	steady := !slices.ContainsFunc(leases, func(l *lease) bool { return l.granted >= h.epoch })
	succeeded := forever
	for _, l := range slices.Backward(leases) {
		l.steady, l.succeeded = steady, succeeded
		succeeded = min(succeeded, l.granted)
	}
	return leases
}
