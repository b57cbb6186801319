package bundler

import "github.com/driftproof/driftproof/internal/net/wire"

// On a full link a large bundle takes long, and its clients would gain nothing by sending it through another door. But
// bytes also keep arriving on a very slow link. So a bundle that is arriving has as long as it needs at leastRate.
const (
	leastRate = 128 << 10 // bytes a second, to each node
	// If a bundle is stored after that time all the same, the links of all doors may be as slow. So that clients do not go
	// round in circles, the time then doubles, at most so often, and stays so for doubledBeats.
	mostDoublings = 3
	doubledBeats  = 600 * beatsPerSecond
)

// transfer follows a queue's oldest bundle on its way to the nodes.
type transfer struct {
	stored uint64 // the pipeline's count at the last beat
	waited int    // beats since that changed, or since no bundle waited
	// arrivals is the sum of the links' counts, and quiet for how many beats it has not changed.
	arrivals uint64
	quiet    int
	// overdue says that the bundle was still arriving after its time.
	overdue                bool
	doublings, doubledLeft int
}

// isOnItsWay is called at each beat, with the bundle's size or 0. It reports whether a node has lately said that it is
// getting a bundle, and this one has time left.
func (t *transfer) isOnItsWay(stored uint64, size int, arrivals uint64) bool {
	if t.quiet++; arrivals != t.arrivals {
		t.arrivals, t.quiet = arrivals, 0
	}
	if t.doubledLeft = max(t.doubledLeft-1, 0); stored != t.stored && t.overdue {
		t.doublings, t.doubledLeft = min(t.doublings+1, mostDoublings), doubledBeats
	} else if t.doubledLeft == 0 {
		t.doublings = 0
	}
	if t.waited++; stored != t.stored || size == 0 {
		t.stored, t.waited, t.overdue = stored, 0, false
	}
	arriving := arrivals != 0 && t.quiet < 2*beatsPerSecond
	allowed := (size << t.doublings) / (leastRate / beatsPerSecond)
	t.overdue = t.overdue || arriving && t.waited >= allowed+wire.BlockedBeats
	return arriving && t.waited < allowed
}
