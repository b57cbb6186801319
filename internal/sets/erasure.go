package sets

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/driftproof/driftproof/internal/pb"
)

// ErasedInArchive returns the latest erasure that has ended in the archive.
func ErasedInArchive(e *pb.ErasureState) uint64 { return max(e.GetArchive(), e.GetDone()) }

// ErasureWaits says what the next step of an erasure is waiting for. No majority will do: every server, and every
// node that a set lists, must have reported its end, also in the files that it keeps of sets that it has left.
// They do so twice: before the archive's step, and after it, for the indexes of the runs that it has replaced.
func ErasureWaits(e *pb.ErasureState, views []View, servers []*pb.Member, reports map[uint64]Report) (waits []string) {
	index := e.GetIndex()
	concerned := slices.DeleteFunc(slices.Clone(views), func(v View) bool { return v.Added >= index })
	if e.GetDone() == index {
		return nil
	}
	if e.GetDisks() == index && e.GetArchive() != index {
		places := ReportedPlaces(nil, reports)
		if left := LeftPlaces(places); len(left) > 0 {
			return []string{fmt.Sprintf("the archive: it is being moved away from %q, as `driftproof archive status` shows", left[0].GetAddress())}
		}
		for _, v := range concerned {
			if !slices.ContainsFunc(Nodes(v), func(m *pb.SetMember) bool {
				r := reports[m.GetId()]
				return r.Of(v.ID).GetArchiveErased() == index && CurrentPlace(r.GetArchive()).GetClaim() == CurrentPlace(places).GetClaim()
			}) {
				waits = append(waits, fmt.Sprintf("set %d: any runs in the archive are being rewritten, and the old ones deleted%s%s",
					v.ID, progressOf(index, v, reports), problemOf(v, reports)))
			}
		}
		return waits
	}
	for _, v := range concerned {
		if e.GetCut() == 0 || v.GetSealed() < e.GetCut() {
			waits = append(waits, fmt.Sprintf("set %d: its latest events are being sealed", v.ID))
		}
	}
	nodes := map[uint64]bool{} // true for a server
	for _, v := range views {
		for _, m := range Nodes(v) {
			nodes[m.GetId()] = false
		}
	}
	for _, m := range servers {
		nodes[m.GetId()] = true
	}
	for _, id := range slices.Sorted(maps.Keys(nodes)) {
		if wait := cmp.Or(nodeWait(e, concerned, id, nodes[id], reports[id]), lostSetWait(views, reports[id])); wait != "" {
			waits = append(waits, fmt.Sprintf("node %d: %s", id, wait))
		}
	}
	return waits
}

func nodeWait(e *pb.ErasureState, views []View, id uint64, isServer bool, r Report) string {
	index := e.GetIndex()
	if r.NodeReport == nil {
		return "it does not answer or has yet to join, so start it or remove it"
	}
	for _, v := range views {
		switch own := r.Of(v.ID); {
		case own == nil && Find(Nodes(v), id) == nil:
		case own.GetErased() != index:
			return cmp.Or(r.GetProblem(), own.GetProblem(), fmt.Sprintf("it is erasing its files of set %d, unless a backup or a verification holds that up", v.ID))
		case e.GetArchive() == index && own.GetIndexesErased() != index:
			return cmp.Or(r.GetProblem(), own.GetProblem(), fmt.Sprintf("it is erasing the old indexes of set %d's archived runs, unless a backup or a verification holds that up", v.ID))
		}
	}
	if isServer && r.GetLogErased() != index {
		return "it is erasing its log and its snapshots"
	}
	return ""
}

// lostSetWait names a set that only entries which the log has lost had added. No ledger reaches its files, and they may be last copies.
func lostSetWait(views []View, r Report) string {
	for _, own := range r.GetSets() {
		if !slices.ContainsFunc(views, func(v View) bool { return uint32(v.ID) == own.GetSet() }) {
			return fmt.Sprintf("its folder \"sets/%d\" is of a history that was given up, and may hold erased events: stop the node, and move that folder off its disk or delete it", own.GetSet())
		}
	}
	return ""
}

// progressOf says how far the node has come that is furthest with the set's archive.
func progressOf(index uint64, v View, reports map[uint64]Report) string {
	var percent uint32
	for _, m := range Nodes(v) {
		if own := reports[m.GetId()].Of(v.ID); own.GetArchiveErasing() == index {
			percent = max(percent, own.GetArchiveErasingPercent())
		}
	}
	if percent == 0 || percent >= 100 {
		return ""
	}
	return fmt.Sprintf(" (%d%% done)", percent)
}

func problemOf(v View, reports map[uint64]Report) string {
	for _, m := range Nodes(v) {
		if problem := reports[m.GetId()].Of(v.ID).GetProblem(); problem != "" {
			return fmt.Sprintf(" (node %d: %s)", m.GetId(), problem)
		}
	}
	return ""
}

// DecideErasure adds an erasure's next step, if it is due, to steps, which may be nil.
func DecideErasure(steps *pb.SetSteps, e *pb.ErasureState, views []View, servers []*pb.Member, reports map[uint64]Report) *pb.SetSteps {
	if e.GetDone() == e.GetIndex() || len(ErasureWaits(e, views, servers, reports)) > 0 {
		return steps
	}
	steps = cmp.Or(steps, new(pb.SetSteps))
	switch e.GetIndex() {
	case e.GetArchive():
		steps.ErasedIndexes = e.GetIndex()
	case e.GetDisks():
		steps.ErasedArchive = e.GetIndex()
	default:
		steps.ErasedDisks = e.GetIndex()
	}
	return steps
}
