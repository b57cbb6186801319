package bundler

// A long batch of tiny events is small on the wire and takes the servers milliseconds, for which all
// appends behind it wait. So a door takes no more of them while maxTiny such events are unanswered.
const (
	longBatch = 1024
	maxTiny   = 1 << 16
)

// tinyEvents counts the events of long batches that cost more for their number than for their bytes.
func tinyEvents(appends []Tagged) (n int) {
	for i := range appends {
		if count := appends[i].Events(); count >= longBatch && len(appends[i].Coded) < count*EventCost {
			n += count
		}
	}
	return n
}
