package sets

import (
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// The state keeps a sealed window's verdicts for as long as some node may have the window's bundles and lack its run. A node that
// answers says so itself. One that is silent may have any bundle from before its silence, and no later one.

// While a node is silent, so many windows stay in any case. If all their events are saved, a short outage then costs nothing at all,
// not even the ranges of the tokens that ended during it.
const alwaysKept = 16

// Silence is what the leader knows of a node that does not tell which of a set's bundles it keeps.
type Silence struct {
	// Dated says that Window is set. That was the open window at some time after the silence began.
	Dated  bool
	Window uint64
}

// Follow dates the node's silences. It takes the report before this one, if any, and each set's open window at a time between the two.
func (r *Report) Follow(before *Report, open []uint64) {
	r.Silences = make([]Silence, len(open))
	for set := 0; before != nil && set < min(len(open), len(before.Silences)); set++ {
		switch {
		case r.tells(wire.SetID(set)) || before.tells(wire.SetID(set)):
		case before.Silences[set].Dated:
			r.Silences[set] = before.Silences[set]
		default:
			r.Silences[set] = Silence{true, open[set]}
		}
	}
}

func (r Report) tells(set wire.SetID) bool { return len(r.Of(set).GetOnlyInBundles()) > 0 }

// needless returns the cuts of the kept windows that no node needs. Every node keeps the bundles of the one that ends at sealed.
func (v View) needless(sealed uint64, reports map[uint64]Report) (cuts []uint64) {
	nodes := Nodes(v)
	for i, w := range v.Kept {
		needs := func(m *pb.SetMember) bool { return v.needs(m.GetId(), reports[m.GetId()], w, i < alwaysKept) }
		if w.GetCut() < sealed && !slices.ContainsFunc(nodes, needs) {
			cuts = append(cuts, w.GetCut())
		}
	}
	return cuts
}

func (v View) needs(node uint64, r Report, w *pb.SetRecord_Window, amongFirst bool) bool {
	if r.tells(v.ID) {
		for s := r.Of(v.ID).GetOnlyInBundles(); len(s) >= 2; s = s[2:] {
			if s[0] < w.GetCut() && w.GetAfter() < s[1] {
				return true
			}
		}
		return false
	} else if amongFirst || int(v.ID) >= len(r.Silences) || !r.Silences[v.ID].Dated {
		return true
	}
	// Doors may reach a node that the leader cannot.
	return Window{w.GetNumber(), w.GetSlack()}.Oldest() <= r.Silences[v.ID].Window || slices.Contains(w.GetConfirmedBy(), node)
}
