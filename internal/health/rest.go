package health

import "time"

const (
	// The first rest is shortRest if appends have stopped, and longRest if they are only slower than they could be.
	shortRest   = 500 * time.Millisecond
	longRest    = 8 * time.Second
	longestRest = 10 * time.Minute
	// After moves that were all in vain, the rest is as long as after this many: 32 s, or over 8 minutes.
	movesInVain = 7
)

// Rest keeps one move of the lead from causing the next. It doubles with each move.
//
// Some faults show only in a server that leads, so a move is also a trial. Once as many leaders have gone in vain as a
// cluster is built to lose, the cause is taken to be the load or the network, and the rest is long at once.
type Rest struct {
	// Moves counts those that followed each other, and Unproven the latest of them that have not been seen to help.
	Moves, Unproven uint64
	at              time.Duration
}

func (r *Rest) note(now time.Duration) { *r = Rest{r.Moves + 1, r.Unproven + 1, now} }

func (r *Rest) inVain(voters int) bool { return r.Unproven >= uint64(max((voters-1)/2, 1)) }

// overFor returns how long ago the rest ended. That is negative while it lasts.
func (r *Rest) overFor(first, now time.Duration) time.Duration {
	if r.Moves == 0 {
		return 0
	}
	return now - r.at - min(first<<min(r.Moves-1, 2*movesInVain), longestRest)
}

// forget starts afresh once the rest has been over for some time.
func (r *Rest) forget(first, after, now time.Duration) {
	if r.overFor(first, now) >= after {
		*r = Rest{}
	}
}
