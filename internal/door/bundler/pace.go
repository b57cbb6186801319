package bundler

import "time"

// What has arrived goes at once if nothing is unanswered. Otherwise bundles are a short, fixed time apart, since
// a round costs the servers as much as some hundred events, whatever it holds. Once many are unanswered, because the
// leader is far away or overloaded, the spacing grows with their number. Bundles then get larger and cheaper, and the
// spacing stays a small part of the round trip. See journal/events-in-the-log.md.
const (
	minSpacing = 500 * time.Microsecond
	// FewInFlight bundles may be unanswered before the spacing grows.
	FewInFlight = 4
	// An append or an answer that arrives sends the bundle that is due. A timer does so only this much later.
	timerOverdue = time.Millisecond
)

// RoundPeriod is how often a door reads while thousands of connections send a packet now and then.
// It is close to the spacing of bundles, so it adds little to an append's wait.
const RoundPeriod = 750 * time.Microsecond

// spacing returns the least time from one bundle to the next while so many are unanswered.
func spacing(inFlight int) time.Duration {
	if inFlight == 0 {
		return 0
	}
	return minSpacing * time.Duration(max(inFlight, FewInFlight)) / FewInFlight
}
