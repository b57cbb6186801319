package sets

import (
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/pb"
)

// A node that cannot open the archived runs is not complete, so no change of members ends on its word. There are two reasons: the node
// that leaves may be the only one that reaches the archive, or may have the last copy of an object that is lost. Neither keeps a node
// that does not answer while the whole archive is down. See journal/archive-address.md.

// A node's problem begins with "cannot" and one of these then.
const (
	ReadArchive  = "read its archived history"
	WriteArchive = "archive old history"
)

// OnlyArchive ends the trouble of a node that has no other.
const OnlyArchive = " (it has all the events that are on disks)"

// waitsOnlyForArchive reports whether a node has copied all that is on disks, and knows of no object that is lost.
func (v View) waitsOnlyForArchive(s *pb.SetReport) bool {
	return s.GetArchiveDown() && s.GetCopied() >= v.ChangeBegan
}

// hasCopiedFor is hasCopied, as far as the end of the set's change needs it.
func (v View) hasCopiedFor(reports map[uint64]Report) func(*pb.SetReport) bool {
	silent := v.SilentLeavers(reports)
	if v.Removing || len(silent) == 0 || slices.ContainsFunc(v.GetMembers(), func(m *pb.SetMember) bool { return v.drops(m) && !slices.Contains(silent, m.GetId()) }) {
		return v.hasCopied
	}
	return func(s *pb.SetReport) bool { return v.hasCopied(s) || v.waitsOnlyForArchive(s) }
}

// onlyArchiveFails reports whether that is all of a node's trouble. A lost object is more while it keeps the node from being complete.
func (v View) onlyArchiveFails(m *pb.SetMember, r Report) bool {
	ofArchive := func(problem string) bool {
		return strings.HasPrefix(problem, "cannot "+ReadArchive+":") || strings.HasPrefix(problem, "cannot "+WriteArchive+":")
	}
	own := r.Of(v.ID)
	return ofArchive(r.GetProblem()) && ofArchive(own.GetProblem()) && v.HasCopy(m, r) && (v.waitsOnlyForArchive(own) || v.hasCopied(own))
}
