package report

const (
	// Readers have caught up in the first second in which no event that they got was older than caughtUpMs.
	caughtUpMs = 2000
	// calmS is how many seconds before their start count as calm.
	calmS = 10
)

// CatchUp describes the time from when late readers started until they had caught up, or until the timed part ended.
type CatchUp struct {
	Events     int64   `json:"events"`
	Seconds    int     `json:"seconds"`
	EventsPerS float64 `json:"events_per_s"`
	EndLagMs   float64 `json:"end_lag_ms"`
	// These are means of the seconds' p99 wait of appends: before that time, and during it.
	CalmP99Ms float64 `json:"calm_p99_ms"`
	P99Ms     float64 `json:"p99_ms"`
	TimesCalm float64 `json:"times_calm"`
}

// FillCatchUp works out CatchUp from the Timeline, for readers that started in the given second.
func (r *Report) FillCatchUp(start int) {
	var c CatchUp
	for _, s := range r.Timeline[min(start, len(r.Timeline)):] {
		if s.Read > 0 {
			if c.EndLagMs = s.ReadLagMs; s.ReadLagMs < caughtUpMs {
				break
			}
		}
		c.Events, c.Seconds = c.Events+s.Read, c.Seconds+1
	}
	c.EventsPerS = float64(c.Events) / float64(max(c.Seconds, 1))
	c.CalmP99Ms = r.meanP99(func(s Second) bool { return start-calmS <= s.Second && s.Second < start })
	c.P99Ms = r.meanP99(func(s Second) bool { return start <= s.Second && s.Second < start+c.Seconds })
	if c.CalmP99Ms > 0 {
		c.TimesCalm = c.P99Ms / c.CalmP99Ms
	}
	r.CatchUp = c
}
