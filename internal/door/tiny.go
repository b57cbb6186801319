package door

// A long batch of tiny events is small on the wire and takes the servers milliseconds, for which all
// appends behind it wait. So a door takes no more of them while mostTiny such events are unanswered.
const (
	longBatch = 1024
	mostTiny  = 1 << 16
)

// tinyEvents counts the events of long batches that cost more for their number than for their bytes.
func tinyEvents(appends []tagged) (n int) {
	for i := range appends {
		if count := appends[i].Events(); count >= longBatch && len(appends[i].events) < count*eventCost {
			n += count
		}
	}
	return n
}
