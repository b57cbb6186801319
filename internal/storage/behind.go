package storage

import (
	"fmt"
	"time"

	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// So many groups of one level, beyond maxUnmerged runs, may be at work in a set that keeps up.
	busyGroups = 3
	// Merging is behind once so many groups of one level wait, beyond maxUnmerged runs. At 500,000 events a second, that is five minutes' windows.
	behindGroups = 8
	// Other upkeep is behind once it has had work waiting for this long without a break.
	behindAfter = 10 * time.Minute
)

// unmerged counts, by level, the runs that are yet to be merged.
func (s *set) unmerged(l *layout) (counts [topLevel]int) {
	for _, r := range l.runs {
		if r.Level < topLevel && (!s.node.archive.Any() || r.Level < archiver.Level) {
			counts[r.Level]++
		}
	}
	return counts
}

// mergeBacklog returns the number of runs by which doors should slow down. Fewer appends help only a level that is being
// merged, and not one that has no room, fails, or waits for a lost run.
func (s *set) mergeBacklog() (runs int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for level, n := range s.unmerged(s.layout.Load()) {
		if !s.canMerge[level].Load() || s.problems.any(merging+activity(level)) {
			n = 0
		}
		runs = max(runs, s.backlogs[level].Next(n-maxUnmerged-busyGroups*s.cfg.FanIn, s.cfg.Clock.Now()))
	}
	return runs
}

// behind says how upkeep is falling behind, or returns "". It goes by what is on the disk, so it also shows a job that never runs.
func (s *set) behind(l *layout) string {
	for _, n := range s.unmerged(l) {
		if n >= maxUnmerged+behindGroups*s.cfg.FanIn {
			return fmt.Sprintf("is behind with merging in set %d, where %d runs wait: it needs more free disk space, more CPU or fewer appends", s.id, n)
		}
	}
	return s.problems.longBacklog(s.cfg.Clock.Now())
}

// noteBacklog notes whether an activity has work waiting.
func (p *problems) noteBacklog(a activity, clk clock.Clock, waiting bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !waiting {
		delete(p.backlogs, a)
	} else if _, noted := p.backlogs[a]; !noted {
		if p.backlogs == nil {
			p.backlogs = map[activity]clock.Instant{}
		}
		p.backlogs[a] = clk.Now()
	}
}

func (p *problems) longBacklog(now clock.Instant) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	for a := range activities {
		if since, noted := p.backlogs[a]; noted && now.Sub(since) >= behindAfter {
			return fmt.Sprintf("is behind: it has been working to %s for %v without catching up", activityNames[a], now.Sub(since).Round(time.Minute))
		}
	}
	return ""
}
