package bundler

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

// A door may hear the leader and confirm renewals, and yet get no bundle stored on some set. It times that, and tells the
// leader, which alone can see whether other doors do better.

const (
	beatsPerSecond = int(time.Second / wire.Beat)
	// After cutOffBeats, the leader's polls have shown whether a silent set is silent to all.
	cutOffBeats = int(sets.ReportTimeout/wire.Beat) + 2
)

// blockage times a queue's lack of progress. It needs the pipeline's lock.
type blockage struct {
	beats  int
	stored uint64 // the pipeline's count at the last beat
	// late says that the last bundle to be answered came too late to count, and idle for how many beats none has followed.
	late     bool
	idle     int
	transfer transfer
}

// onBeat takes how the queue stands, and returns for how many beats it has been blocked.
func (b *blockage) onBeat(stored uint64, waiting, unanswered, connected bool) int {
	if b.idle++; unanswered {
		b.idle = 0
	}
	b.late = b.late && b.idle < 2*beatsPerSecond // by then a client would have sent it again
	switch {
	case b.late && !unanswered:
	case b.late, stored == b.stored && (waiting || !connected):
		b.beats++
	default:
		b.beats = 0
	}
	b.stored = stored
	return b.beats
}

// noteAnswer takes the leader's statuses for a bundle.
func (s *storing) noteAnswer(b *bundle, statuses []byte) {
	if s.set == 0 {
		return
	}
	s.pipelineMu.Lock()
	defer s.pipelineMu.Unlock()
	s.blockage.late = len(statuses) > 0 && wire.Status(statuses[0]) == wire.Busy && s.pipeline.TooOld(b.heads.Name)
}

func (q *queue) blockedFor(l *layout) int {
	q.mu.Lock()
	unanswered := q.core.inFlight > 0
	q.mu.Unlock()
	q.pipelineMu.Lock()
	defer q.pipelineMu.Unlock()
	reaches := func(patiently bool) bool {
		return q.pipeline.Reaches(func(node uint64) bool {
			n := l.nodes[node] // or nil for a server
			return n == nil || n.Connected() && (patiently || !n.Silent())
		})
	}
	if !slices.Contains(l.Owners, q.set) { // it takes no appends, but a leader must still reach it
		if q.blockage = (blockage{beats: q.blockage.beats + 1}); !q.bundler.cfg.InServer || len(q.members) == 0 || reaches(false) {
			q.blockage.beats = 0
		}
		return q.blockage.beats
	}
	var arrivals uint64
	for _, m := range q.members {
		if n := l.nodes[m.GetId()]; n != nil {
			arrivals += n.Arrivals()
		}
	}
	size := 0
	if b := q.pipeline.Oldest(); b != nil {
		size = b.size
	}
	arriving := q.blockage.transfer.isOnItsWay(q.pipeline.Stored(), size, arrivals)
	if arriving || q.pipeline.Waiting() == 0 && q.bundler.cfg.Upstream.Carrying() {
		q.noteMoving()
	}
	connected := reaches(arriving)
	beats := q.blockage.onBeat(q.pipeline.Stored(), q.pipeline.Waiting() > 0 && !arriving, unanswered, connected)
	if !connected && beats >= cutOffBeats {
		return beats + wire.BlockedBeats // that time is allowed for slow disks, which answer probes
	}
	return beats
}

func (s *Bundler) measureBlockage(beat int64) {
	l, blocked := s.layout.Load(), wire.Blocked{}
	if s.cfg.Upstream.Carrying() {
		l.queues[0].noteMoving()
	}
	for _, n := range l.nodes {
		n.OnBeat()
	}
	for _, q := range l.queues[1:] {
		if beats := q.blockedFor(l); beats > 0 {
			blocked[q.set] = beats
		}
	}
	s.cfg.Upstream.SetBlocked(blocked)
	if s.cfg.InServer && beat%int64(beatsPerSecond) == 0 {
		for _, n := range l.doubted {
			n.Recheck()
		}
	}
}

// doubtedLinks returns the links to the nodes of the sets that the leader cannot serve. A leader needs new connections,
// so only a new one shows whether this server would do better.
func (l *layout) doubtedLinks(t *pb.Topology) (links []*nodeLink) {
	for id, set := range t.GetLayout().GetSets() {
		if !slices.Contains(t.GetUnservedSets(), uint32(id)) {
			continue
		}
		for _, m := range sets.Nodes(set) {
			if n := l.nodes[m.GetId()]; n != nil && !slices.Contains(links, n) {
				links = append(links, n)
			}
		}
	}
	return links
}
