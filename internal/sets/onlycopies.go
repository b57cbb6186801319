package sets

import "github.com/driftproof/driftproof/internal/pb"

// OnlyCopies reports whether a node has no Trouble besides the events that it may lack. Its receipts count meanwhile.
func (v View) OnlyCopies(m *pb.SetMember, r Report) bool {
	return r.NodeReport != nil && r.GetProblem() == "" && r.Of(v.ID).GetProblem() == "" && r.GetIncarnation() == m.GetIncarnation()
}
