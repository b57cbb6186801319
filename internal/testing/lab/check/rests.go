package check

import (
	"time"

	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

// Reading every event from every server costs them more than the load does. So a trail rests in the two stretches that
// the report compares, if the age rule keeps the events for long enough, and reads those events afterwards.
// See journal/steady-state.md.

// restMargin is the least time that an event still has to live when a rest ends.
const restMargin = 45 * time.Second

// stretchSeconds is the length of the report's first and last stretch.
func stretchSeconds(s *scenario.Scenario) int { return int(s.Duration.Seconds()) / 6 }

// rest returns for how long a trail may rest, at a time since the start of the timed part, when its oldest unread event has the given age.
func rest(s *scenario.Scenario, at, age time.Duration) time.Duration {
	stretch, oldest := time.Duration(stretchSeconds(s))*time.Second, s.History.Retention.Duration-restMargin
	end := stretch
	if at >= stretch {
		end = s.Duration.Duration
	}
	if !s.Expires() || s.CheckAge()+stretch > oldest || at >= stretch && at < end-stretch {
		return 0
	}
	return max(min(end-at, oldest-age), 0)
}
