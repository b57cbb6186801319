package check

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/testing/lab/record"
	"github.com/driftproof/driftproof/internal/testing/lab/source"
)

type events = []driftproof.Event

func (st *story) read(began time.Duration, last, token uint64) {
	st.note(began+ms, record.Note{Read: &record.Read{Shard: st.old.grant.Shard, Began: epoch.Add(began), Last: last, Token: token}})
}

// lastDueBefore returns the number of the hot shard's last event that is due before a time.
func (st *story) lastDueBefore(t time.Duration) uint64 {
	stream := st.source.Stream(st.old.grant.Shard)
	for stream.Due < t {
		st.source.Advance(&stream)
	}
	return stream.N
}

// Each case spoils the story in one way, and names a violation that must come of it, or "" for none.
func TestEachKindOfViolationIsFound(t *testing.T) {
	for title, c := range map[string]struct {
		spoil func(*story)
		want  string
	}{
		"nothing": {func(*story) {}, ""},
		"a confirmed event is lost": {func(st *story) {
			st.change(st.successor.stream.N, func(e events, i int) events { return slices.Delete(e, i, i+1) })
		}, "was confirmed under token 5, but the stream does not hold it"},
		"a confirmed number is reused by the next holder": {func(st *story) {
			st.old.answer(4*s-2*ms, record.Stored, st.successor.grant.Next-1)
			st.old.answer(4*s-2*ms, record.Stored, st.successor.grant.Next)
		}, "was confirmed under token 2, but"},
		"a gap": {func(st *story) {
			st.change(10, func(e events, i int) events { return slices.Delete(e, i, i+1) })
		}, "number 11 of scans/"},
		"a number is delivered twice": {func(st *story) {
			st.change(10, func(e events, i int) events { return slices.Insert(e, i, e[i]) })
		}, "after number 10"},
		"a retry is stored twice": {func(st *story) {
			st.change(10, func(e events, i int) events { e[i].Data = e[i-1].Data; return e })
		}, "bytes at number 10 "},
		"an event that nobody offered": {func(st *story) { st.successor.store() }, "were offered"},
		"an event outside the pool": {func(st *story) {
			st.servers[0] = append(st.servers[0], driftproof.Event{Shard: source.Name(2), Seq: 1})
		}, "not in the pool"},
		"a confirmation with the wrong number": {func(st *story) { st.old.answer(4*s-2*ms, record.Stored, 3) }, "was confirmed with 3"},
		"a stale holder writes after the new one": {func(st *story) {
			st.change(st.successor.grant.Next+5, func(e events, i int) events { e[i].Token = 2; return e })
		}, "under token 2, after token 5"},
		"a stale holder writes before the new one has": {func(st *story) {
			st.change(st.successor.grant.Next, func(e events, i int) events { e[i].Token = 2; return e })
		}, "older tokens wrote up to"},
		"a token that was never granted": {func(st *story) {
			st.change(st.successor.grant.Next-1, func(e events, i int) events { e[i].Token = 3; return e })
		}, "token 3, which no worker was granted"},
		"a token is granted twice": {func(st *story) { st.grant(0, 3*s, 5, st.old.stream) }, "was granted to machine"},
		"a later grant has a lower token": {func(st *story) {
			st.grant(1, 11500*ms, 4, st.successor.stream)
		}, "token 4 of"},
		"a cursor stored apart from its append": {func(st *story) {
			st.successor.grant.Cursor = source.Position{N: st.successor.grant.Next - 2}.AppendCursor(nil)
		}, "does not belong there"},
		"a damaged cursor": {func(st *story) {
			st.successor.grant.Cursor = source.Position{N: st.successor.grant.Next - 1, Due: 1}.AppendCursor(nil)
		}, "that no append carried"},
		"stored, but reported as not stored": {func(st *story) { st.old.answer(4*s-2*ms, record.NotStored, 0) }, "reported as not stored"},
		"not stored, and reported so": {func(st *story) {
			st.old.answer(4*s-2*ms, record.Stored, st.successor.grant.Next-1)
			st.old.answer(4*s-2*ms, record.NotStored, 0)
		}, ""},
		"a running worker is left in doubt": {func(st *story) { st.cold.answer(11500*ms, record.Unknown, 0) }, "was not told whether"},
		"an append is never answered":       {func(st *story) { st.in.End, st.busy[1] = wall(41*s), 1 }, "still had no answer"},
		"a tail never gets its last event":  {func(st *story) { st.in.End, st.busy[record.Readers] = wall(41*s), 1 }, "had still not got"},
		"one server lacks an event":         {func(st *story) { st.servers[1] = st.servers[1][:len(st.servers[1])-1] }, "the servers differ"},
		"one server has another time":       {func(st *story) { st.servers[1][0].Time = wall(0) }, "different times"},
		"a reader's own finding":            {func(st *story) { st.note(s, record.Note{Violation: "seen"}) }, "seen"},

		"a fresh read":               {func(st *story) { st.read(2*s, st.lastDueBefore(2*s-2*ms), 2) }, ""},
		"a read across the takeover": {func(st *story) { st.read(8*s, st.lastDueBefore(8*s), 5) }, ""},
		"a stale read":               {func(st *story) { st.read(2*s, st.lastDueBefore(2*s-2*ms)-1, 2) }, "stale read"},
		"a stale read, among many":   {func(st *story) { st.read(s, st.lastDueBefore(s), 2); st.read(8*s, st.successor.grant.Next-1, 2) }, "stale read"},
		"a read within the skew":     {func(st *story) { st.in.Skew = 100 * ms; st.read(2*s, st.lastDueBefore(1900*ms), 2) }, ""},
		"a read of what was lost":    {func(st *story) { st.read(3*s, st.successor.grant.Next, 2) }, "a reader saw"},

		"two holders at once": {func(st *story) { st.old.held(7*s + ms) }, "promise 5"},
		"two holders, one with a bad clock": {func(st *story) {
			st.old.held(7*s + ms)
			st.in.Faults = append(st.in.Faults, Fault{Start: wall(4 * s), End: wall(6 * s), Machines: []int{0}, BadClock: true})
		}, ""},
		"two holders, and a server with a bad clock": {func(st *story) {
			st.old.held(7*s + ms)
			st.in.Faults = append(st.in.Faults, Fault{BadClock: true})
		}, ""},
		"two holders, and a bad clock elsewhere or long ago": {func(st *story) {
			st.old.held(7*s + ms)
			st.in.Faults = append(st.in.Faults,
				Fault{Start: wall(4 * s), Machines: []int{1}, BadClock: true}, Fault{Start: wall(s), End: wall(2 * s), BadClock: true})
		}, "promise 5"},
	} {
		t.Run(title, func(t *testing.T) {
			t.Parallel()
			for _, pack := range []bool{false, true} {
				st := newStory(t)
				c.spoil(st)
				if pack {
					st.in.Dirs = []string{st.packRecords()}
				}
				got := strings.Join(st.judge().Violations, "\n")
				if !strings.Contains(got, c.want) || c.want == "" && got != "" {
					t.Errorf("packed %v: want %q, got:\n%s", pack, c.want, got)
				}
			}
		})
	}
}

func TestProbesMustBeLinearizable(t *testing.T) {
	one := record.Chain(0, 1, 7, []byte("a"))
	two := record.Chain(one, 2, 7, []byte("b"))
	acquire := func(token, next uint64, cursor string) record.Probe {
		return record.Probe{Call: record.CallAcquire, Token: token, Seq: next, Data: cursor}
	}
	appendB := func(outcome record.Outcome) record.Probe {
		return record.Probe{Call: record.CallAppend, Outcome: outcome, Token: 7, Seq: 2, Data: "b"}
	}
	read := func(events, digest uint64) record.Probe {
		return record.Probe{Call: record.CallRead, Seq: events, Digest: digest}
	}
	held := func(token uint64, from, until time.Duration) record.Probe {
		return record.Probe{Call: record.CallHeld, Token: token, HeldFrom: epoch.Add(from), HeldUntil: epoch.Add(until)}
	}
	type probes = []record.Probe
	// Each history goes on from a grant of token 7 and its append of "a", one call at a time.
	for title, c := range map[string]struct {
		calls probes
		final record.Probe
		ok    bool
	}{
		"in order":                         {probes{appendB(record.Unknown), appendB(record.Stored), acquire(8, 3, "b")}, read(2, two), true},
		"an unknown append was stored":     {probes{appendB(record.Unknown), read(1, one)}, read(2, two), true},
		"an unknown append was not":        {probes{appendB(record.Unknown), acquire(8, 2, "a")}, read(1, one), true},
		"it was stored past the fence":     {probes{appendB(record.Unknown), acquire(8, 2, "a")}, read(2, two), false},
		"a refused append was stored":      {probes{appendB(record.Unknown), appendB(record.NotStored)}, read(2, two), false},
		"a stale read":                     {probes{read(0, 0)}, read(1, one), false},
		"a confirmed append is lost":       {probes{appendB(record.Stored)}, read(1, one), false},
		"a token goes down":                {probes{acquire(6, 2, "a")}, read(1, one), false},
		"a grant has an old cursor":        {probes{acquire(8, 2, "")}, read(1, one), false},
		"a stale holder writes":            {probes{acquire(8, 2, "a"), appendB(record.Stored)}, read(2, two), false},
		"a revoked holder writes":          {probes{{Call: record.CallRevoke, Token: 7}, appendB(record.Stored)}, read(2, two), false},
		"one holder after the other":       {probes{held(7, s, 2*s), held(8, 3*s, 4*s)}, read(1, one), true},
		"one holder while the other still": {probes{held(7, s, 3*s), held(8, 2*s, 4*s)}, read(1, one), false},
	} {
		st := newStory(t)
		first := probes{acquire(7, 1, ""), {Call: record.CallAppend, Token: 7, Seq: 1, Data: "a"}}
		for i, p := range append(first, c.calls...) {
			began := time.Duration(i) * s
			p.Shard, p.Began = "probe-0", epoch.Add(began)
			st.note(began+ms, record.Note{Probe: &p})
		}
		c.final.Shard = "probe-0"
		st.probes = probes{c.final}
		if r := st.judge(); (len(r.Violations) == 0) != c.ok || r.ProbeOperations < 3 {
			t.Errorf("%s: %d operations, violations %q", title, r.ProbeOperations, r.Violations)
		}
	}
}
