package storage

import (
	"fmt"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// Merging is behind once so many groups of one level wait, beyond maxUnmerged runs. At 500,000 events a second, that is five minutes' windows.
	behindGroups = 8
	// Other upkeep is behind once it has had work waiting for this long without a break.
	behindAfter = 10 * time.Minute
)

// behind says how upkeep is falling behind, or returns "". It goes by what is on the disk, so it also shows a job that never runs.
func (s *set) behind(l *layout) string {
	var unmerged [topLevel]int
	for _, r := range l.runs {
		if r.Level < topLevel && (s.node.archive == nil || r.Level < archiveLevel) {
			unmerged[r.Level]++
		}
	}
	for _, n := range unmerged {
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
