package replica

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// The leader looks for the readers that retention waits for or has passed, for at most a twentieth of the time. A status shows at most shownNotes.
const (
	leastNotesRest, longestNotesRest = 2 * time.Second, 5 * time.Minute
	shownNotes                       = 100
)

func (r *Replica) keepRetentionNotes() {
	passed := r.readers.Passed()
	for rest := leastNotesRest; clock.Sleep(r.ctx, r.cfg.Clock, rest) == nil; {
		var notes []query.Note
		began := r.cfg.Clock.Now()
		if s := r.raft.Load(); s.Leading {
			notes = slices.Concat(passed.Look(s.Ctx), r.controller.Awaited())
		}
		r.retentionNotes.Store(&notes)
		rest = min(max(20*r.cfg.Clock.Now().Sub(began), leastNotesRest), longestNotesRest)
	}
}

// addRetentionNotes adds to a status those that the key may see.
func (a asked) addRetentionNotes(status *pb.ClusterStatus) {
	if notes := a.retentionNotes.Load(); notes != nil {
		for _, note := range *notes {
			if len(status.Retention) < shownNotes && a.authorize(pb.Role_ROLE_MONITOR, note.Name+"/") == nil {
				status.Retention = append(status.Retention, note.Text)
			}
		}
	}
}
