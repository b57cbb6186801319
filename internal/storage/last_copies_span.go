package storage

import (
	"encoding/binary"
	"math"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// A storage node that was away has bundles of windows whose cuts it never heard of. A bundle names a window, and a run only a stretch of
// the log. But a run has at least one window, so counting runs from a known cut bounds those that may have the bundles' events.
// See journal/bugs/returning-node-misses-damage-in-an-old-object.md.

// replacedFile has a replacedEnd, and a CRC-32 of that. One that is outdated is still true, and only makes the node read more objects.
const replacedFile = "replaced"

// replacedEnd says that runs have replaced every bundle that counted through an index. A bundle that counts later names Window or a later one.
type replacedEnd struct{ Epoch, Index, Window uint64 }

// replacedNote keeps a folder's replacedEnd.
type replacedNote struct {
	// end needs the set's lock.
	end     replacedEnd
	changed wake.Bell
}

// open takes the last recovery that the folder has entered, since indexes from before that may have been used again.
func (n *replacedNote) open(files *smallFiles, epoch uint64) {
	n.changed = wake.NewBell()
	if _, err := binary.Decode(files.checked(replacedFile), binary.LittleEndian, &n.end); err != nil || n.end.Epoch != epoch {
		n.end = replacedEnd{Epoch: epoch}
	}
}

// noteReplaced follows the last copies and the windows. It needs s.mu.
func (s *set) noteReplaced() {
	first := s.windows[0]
	index, window := first.After, sets.Window{Number: first.number, Slack: first.slack}.Oldest()
	if len(s.lastCopies) > 0 {
		index, window = s.lastCopies[0].after, s.lastCopies[0].named.First
	}
	if end := &s.replaced.end; s.id != 0 && index > max(end.Index, catalog.Origin) {
		end.Index, end.Window = index, max(end.Window, window)
		s.replaced.changed.Ring()
	}
}

func (s *set) keepReplacedEnd() {
	for s.replaced.changed.Wait(s.ctx) {
		s.mu.Lock()
		coded, _ := binary.Append(nil, binary.LittleEndian, s.replaced.end) // it has a fixed size
		s.mu.Unlock()
		if replaceChecked(s.fs, replacedFile, coded) != nil {
			s.replaced.changed.Ring()
		}
		_ = clock.Sleep(s.ctx, s.cfg.Clock, saveSealedEvery)
	}
}

// bundleSpan bounds where a storage node's bundles may be the last copy of sealed events.
type bundleSpan struct {
	// That is within so many windows after the index replaced, and so many before the cut sealed.
	replaced, forward uint64
	sealed, back      uint64
}

// bundleSpan goes by the bundles' names. It needs s.mu.
func (s *set) bundleSpan(state *pb.SetState) bundleSpan {
	end := s.replaced.end
	span := bundleSpan{replaced: end.Index, sealed: state.GetSealed()}
	if old := s.log.Names(bundlelog.Windows{First: end.Window, End: state.GetSealedWindows()}); len(old) > 0 {
		span.back = state.GetSealedWindows() - old[0].Window
		if span.forward = math.MaxUint64; end.Window > 0 { // or else the index may lie in runs that a restore has made
			span.forward = old[len(old)-1].Window + 2 + sets.MaxSlack - end.Window
		}
	}
	return span
}

// excludes reports whether a run lies outside the span, to judge by some of the other runs.
func (b bundleSpan) excludes(r catalog.Run, runs catalog.Runs) bool {
	between := func(after, through uint64) uint64 {
		if after >= through {
			return 0
		}
		return uint64(len(runs.Overlap(after, through)))
	}
	return r.Through <= b.replaced || r.Through <= b.sealed && (between(r.Through, b.sealed) >= b.back || between(b.replaced, r.After) >= b.forward)
}
