package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/varint"
)

// A set's ledger says which of the bytes that it stores are events. Verdicts are grouped in windows. Each
// window becomes a run, and its verdicts leave the state once a majority of the set has checked that run.

// Origin is the index of a new cluster's first state. Every ledger begins after it.
const Origin = 1

// These decide cuts and refusals, so they are part of the log's format.
const (
	// A window is cut at this weight: its coded events, and what sorting needs for each event, ended range and verdict.
	defaultWindowWeight                     = 256 << 20
	eventWeight, endedWeight, verdictWeight = 32, 128, 2 << 10
	// It is also cut once its verdicts take this much of the voters' memory: the numbers of parts, the places of skipped appends, and before version 3 the events.
	windowMemory = 16 << 20
	// A set's bundles are refused while it has this many times either amount unsealed. Sealing takes a few
	// seconds, so the first also bounds how many windows a set fills in that time.
	unsealedWindows, unsealedMemory = 24, 8

	// A window is cut at this age. If it has some weight, a pause is enough, so that a full disk gets its space back.
	windowAge, windowPause = 10 * time.Minute, 5 * time.Second
	someWeight             = defaultWindowWeight / 16

	// The release whose log has format version 1 cut at either size, or after so many entries.
	releasedWindowBytes, releasedWindowEntries = 64 << 20, 500_000

	// A bundle may count in two windows, and meanwhile one more is being sorted and one checked.
	_, _ = uint(unsealedWindows - 4), uint(unsealedMemory - 4)
)

// dueAfter is how long a node in good health may take to have a verdict's bundle.
const dueAfter = time.Second

// ledger is one set. Its State, its verdicts and their elements are immutable, since storage nodes and snapshots share them.
type ledger struct {
	*pb.SetRecord
	verdicts []*pb.Verdict // after State.Sealed
	kept     []*pb.Verdict // of KeptWindows
	ends     *streamEnds   // stand for DrainedEnds and DrainedLastAppends, which only a snapshot's record has

	quorum  sets.Quorum // of State
	pending *pb.Verdict // of the entry being applied
	// seals are the latest, oldest first. Only the judging of health uses them, so snapshots leave them out.
	seals []seal
}

// seal is how far a set was sealed until some service time.
type seal struct {
	through uint64
	until   time.Duration
}

// recentSeals returns those that the nodes have not had time to follow.
func (l *ledger) recentSeals(now time.Duration) []seal {
	seals := l.seals
	for len(seals) > 0 && now-seals[0].until >= dueAfter {
		seals = seals[1:]
	}
	return seals
}

func newLedger(added uint64, members []*pb.SetMember) *ledger {
	l := &ledger{SetRecord: &pb.SetRecord{Added: added, Windows: []*pb.SetRecord_Window{{}}}}
	l.setState(&pb.SetState{Members: members, Sealed: Origin})
	return l
}

func (l *ledger) setState(s *pb.SetState) { l.State, l.quorum = s, sets.QuorumOf(s) }

// editState gives a set a changed copy of its state.
func (m *Machine) editState(l *ledger, edit func(*pb.SetState)) {
	s := copyState(l.State)
	if edit(s); m.has(formerNodes) {
		l.noteFormer(s)
	}
	l.setState(s)
	m.out.Sets = true
}

func copyState(s *pb.SetState) *pb.SetState {
	return &pb.SetState{Members: s.Members, Next: s.Next, Sealed: s.Sealed, SealedDigest: s.SealedDigest, SealedWindows: s.SealedWindows, SealedSlack: s.SealedSlack}
}

func (l *ledger) open() *pb.SetRecord_Window { return l.Windows[len(l.Windows)-1] }

// window returns the open window.
func (l *ledger) window() sets.Window {
	return sets.Window{Number: l.State.SealedWindows + uint64(len(l.Windows)-1), Slack: l.open().Slack}
}

func (l *ledger) latest() sets.Mark {
	if n := len(l.verdicts); n > 0 {
		return sets.Mark{Index: l.verdicts[n-1].Index, Digest: l.verdicts[n-1].Digest}
	}
	return sets.Mark{Index: l.State.Sealed, Digest: l.State.SealedDigest}
}

// after returns the verdicts above an index.
func (l *ledger) after(index uint64) []*pb.Verdict { return verdictsAfter(l.verdicts, index) }

func verdictsAfter(verdicts []*pb.Verdict, index uint64) []*pb.Verdict {
	i, _ := slices.BinarySearchFunc(verdicts, index+1, func(v *pb.Verdict, index uint64) int { return cmp.Compare(v.Index, index) })
	return slices.Clip(verdicts[i:])
}

// hasRoom bounds what a set that cannot seal costs the voters.
func (l *ledger) hasRoom() bool {
	weight, inMemory := l.unsealed()
	return weight < unsealedWindows*defaultWindowWeight && inMemory < unsealedMemory*windowMemory
}

// backlog returns how much of that room is taken. Doors slow down as it nears 1.
func (l *ledger) backlog() float32 {
	weight, inMemory := l.unsealed()
	return max(float32(weight)/(unsealedWindows*defaultWindowWeight), float32(inMemory)/(unsealedMemory*windowMemory))
}

func (l *ledger) unsealed() (weight, inMemory uint64) {
	for _, w := range l.Windows {
		weight, inMemory = weight+w.Weight, inMemory+w.MemoryBytes
	}
	return weight, inMemory
}

// verdict returns what the entry being applied does to a set.
func (s *step) verdict(l *ledger) *pb.Verdict {
	if l.pending == nil {
		both := &struct { // one allocation for the verdict and its bundle's name
			pb.Verdict
			name [wire.BundleNameSize]byte
		}{}
		both.Index, both.Name = s.index, both.name[:0]
		l.pending = &both.Verdict
		s.judged = append(s.judged, l)
	}
	return l.pending
}

// recordAppends returns the verdict on the entry's bundle, whose coded events have a size, or nil if none counted.
func (ap *appender) recordAppends(l *ledger, size int) *pb.Verdict {
	var skipped []uint32
	events := 0
	for i, status := range ap.out.Statuses {
		if status == wire.Stored {
			events += int(ap.out.Bundle.Appends[i].Count)
		} else {
			skipped = append(skipped, uint32(i))
		}
	}
	for i := range ap.out.Parts {
		events += int(ap.out.Parts[i].Count)
	}
	if events == 0 {
		return nil
	}
	v := ap.verdict(l)
	l.forgetDrained()
	if len(ap.numbered) > 0 {
		v.Parts = slices.Clone(ap.numbered)
	}
	v.Fingerprinted = ap.m.has(fingerprints)
	v.Skipped, ap.out.Weight = skipped, size+events*eventWeight
	return v
}

// recordEnded gives a token's range to the set that now has the shard.
func (m *Machine) recordEnded(s *step, r wire.Range) {
	s.out.Ended = append(s.out.Ended, r)
	v := s.verdict(m.ledgers[m.setOf(r.Shard)])
	if r.Saves > 0 {
		v.Ended = append(v.Ended, uint64(r.Shard), uint64(r.Token), 0, r.Saves)
	}
	v.Ended = append(v.Ended, uint64(r.Shard), uint64(r.Token), uint64(r.First), uint64(r.End))
}

func (m *Machine) cutAll() {
	for _, l := range m.ledgers {
		m.verdict(l).Cut = true
	}
}

// cutIdle cuts the windows that appends do not fill. A bundle leaves the bundle log only once the window
// after its own is sealed too, so a pause cuts that one even if it is empty.
func (m *Machine) cutIdle() {
	if m.released != nil {
		return
	}
	since := func(ms int64) time.Duration { return m.clock.now - time.Duration(ms)*time.Millisecond }
	for _, l := range m.ledgers {
		weight := l.open().Weight
		holdsLog := m.has(drainedCuts) && l == m.ledgers[0] && l.Drained && l.open().Stored // while the other sets make it grow fast
		due := weight > 0 && since(l.OpenedMs) >= windowAge || (weight >= someWeight || l.StoredBefore || holdsLog) && since(l.ActiveMs) >= windowPause
		if due && l.hasRoom() {
			m.verdict(l).Cut = true
		}
	}
}

// closeVerdicts adds the entry's verdicts to the ledgers.
func (m *Machine) closeVerdicts(s *step, e wire.Entry, size int) {
	released := m.released != nil
	if released {
		m.cutVersion1(e, size)
	}
	for _, l := range s.judged {
		v := l.pending
		v.UnixMs, v.ServiceMs = e.UnixMilli, m.clock.now.Milliseconds()
		if !released {
			m.weigh(s, l, v)
			v.Digest = s.digest(l.latest().Digest, v)
		}
		l.verdicts, l.pending = append(l.verdicts, v), nil
	}
	s.out.Verdicts, s.judged = len(s.judged) > 0, s.judged[:0]
}

// cutVersion1 cuts a log of version 1 where its runs end, and once more at the first entry of a later
// version. Servers start from different snapshots of it, so nothing else may depend on those verdicts.
func (m *Machine) cutVersion1(e wire.Entry, size int) {
	w := m.released
	w.Weight, w.LogBytes, w.Entries = w.Weight+uint64(m.out.Weight+len(m.out.Ended)*endedWeight), w.LogBytes+uint64(size), w.Entries+1
	switch {
	case e.Version > wire.FirstEntryVersion:
		m.released = nil
	case len(m.out.Cuts) > 0 || max(w.Weight, w.LogBytes) >= releasedWindowBytes || w.Entries == releasedWindowEntries:
		w.Reset()
	default:
		return
	}
	m.cutAll()
}

// KeepsVersion1 reports whether those verdicts have yet to be sealed. Until then, sound servers' states may differ.
func (m *Machine) KeepsVersion1() bool {
	return m.released != nil || slices.ContainsFunc(m.ledgers[0].verdicts, func(v *pb.Verdict) bool { return v.Cut && v.Index == m.upgraded })
}

// weigh adds a verdict to the open window, and makes it a cut if that is full.
func (m *Machine) weigh(s *step, l *ledger, v *pb.Verdict) {
	w := l.open()
	if l.ActiveMs = v.ServiceMs; w.Weight == 0 {
		l.OpenedMs = v.ServiceMs
	}
	w.Weight += uint64(s.out.Weight + len(v.Ended)/4*endedWeight + verdictWeight)
	w.MemoryBytes, w.Stored = w.MemoryBytes+uint64(len(v.Body)+len(v.Parts)+4*len(v.Skipped)), w.Stored || len(v.Name) > 0
	if w.Weight >= m.windowWeight || w.MemoryBytes >= windowMemory {
		v.Cut, v.Slack = true, m.nextSlack(l, v.Index)
	}
	if v.Cut {
		w.Cut, l.StoredBefore = v.Index, w.Stored
		l.Windows, s.out.Sets = append(l.Windows, &pb.SetRecord_Window{Slack: v.Slack}), true
	}
}

// weighWaste counts a stored bundle that got no verdict. Its bytes leave the disks only as windows are sealed,
// so it must fill them too. But a set that cannot seal is given no more of them.
func (ap *appender) weighWaste(l *ledger, size int) {
	m := ap.m
	w := l.open()
	if w.Weight == 0 {
		l.OpenedMs = m.clock.now.Milliseconds()
	}
	if w.Stored = true; w.Weight < m.windowWeight {
		w.Weight += uint64(size)
	}
	if w.Weight >= m.windowWeight && l.hasRoom() {
		ap.verdict(l).Cut = true
	}
}

func (s *step) digest(previous uint64, v *pb.Verdict) uint64 {
	b := varint.Append(s.scratch[:0], previous, v.Index, uint64(v.UnixMs), uint64(v.ServiceMs), v.Sum, xxhash.Sum64(v.Body), uint64(one(v.Cut)), uint64(len(v.Skipped)))
	for _, i := range v.Skipped {
		b = varint.Append(b, uint64(i))
	}
	s.scratch = append(varint.Append(appendBytes(b, v.Name), v.Ended...), v.Parts...)
	return xxhash.Sum64(s.scratch)
}

// seal drops the verdicts through a cut, if a majority has checked the runs that hold them.
func (m *Machine) seal(l *ledger, cut uint64, nodes []wire.Receipt) {
	rest := l.after(cut)
	gone := l.verdicts[:len(l.verdicts)-len(rest)]
	if len(gone) == 0 || gone[len(gone)-1].Index != cut || !gone[len(gone)-1].Cut || !l.quorum.Met(nodes) {
		return
	}
	windows := slices.IndexFunc(l.Windows, func(w *pb.SetRecord_Window) bool { return w.Cut == 0 || w.Cut > cut })
	m.keepSealed(l, l.Windows[:windows])
	l.seals = append(l.recentSeals(m.clock.now), seal{l.State.Sealed, m.clock.now})
	l.verdicts, l.Windows = slices.Clone(rest), slices.Delete(l.Windows, 0, windows)
	m.editState(l, func(s *pb.SetState) {
		s.Sealed, s.SealedDigest, s.SealedWindows = cut, gone[len(gone)-1].Digest, s.SealedWindows+uint64(windows)
		s.SealedSlack = l.Windows[0].Slack
	})
}

// Latest returns how far a node must have come to answer for a set.
func (ts *setTable) Latest(set wire.SetID) sets.Mark { return ts.ledgers[set].latest() }

// Covering returns the first of a set's marks that is at or after an index, or else its latest.
func (ts *setTable) Covering(set wire.SetID, index uint64) sets.Mark {
	l := ts.ledgers[set]
	if index <= l.State.Sealed {
		return sets.Mark{Index: l.State.Sealed, Digest: l.State.SealedDigest}
	}
	if later := l.after(index - 1); len(later) > 0 {
		return sets.Mark{Index: later[0].Index, Digest: later[0].Digest}
	}
	return l.latest()
}

// Verdicts returns a set's verdicts above an index, as far as they are not sealed.
func (ts *setTable) Verdicts(set wire.SetID, after uint64) []*pb.Verdict {
	return ts.ledgers[set].after(after)
}
