package sets

import (
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/pb"
)

// A node's problem begins with "cannot" and one of these if it keeps the node from counting toward its sets' quorums.
// Every release has used these words.
const (
	StoreBundles = "store bundles"
	ReadHistory  = "read new history"
	SealHistory  = "seal new history"
)

// failed reports whether a member is of no more use to its set. One that only cannot archive, merge or free space is
// still a whole copy, and still takes appends.
func (v View) failed(m *pb.SetMember, r Report) bool {
	stopsAppends := func(s *pb.SetReport) bool {
		return slices.ContainsFunc([]string{StoreBundles, ReadHistory, SealHistory}, func(work string) bool {
			return strings.HasPrefix(s.GetProblem(), "cannot "+work+":")
		})
	}
	// A node repeats its first set's problem as its own, unless it has one with the whole disk.
	ofDisk := r.GetProblem() != "" && !slices.ContainsFunc(r.GetSets(), func(s *pb.SetReport) bool { return s.GetProblem() == r.GetProblem() })
	return !v.HasCopy(m, r) || ofDisk || slices.ContainsFunc(r.GetSets(), stopsAppends)
}
