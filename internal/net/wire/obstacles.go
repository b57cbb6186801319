package wire

// Obstacles are what, as far as the leader knows, keeps healthy workers from doing their part. From version 8 they may follow
// a tick's time, as a byte of flags and then a byte for each set.
type Obstacles struct {
	// KeptWaiting says that some door keeps connections waiting, to spare its CPU.
	KeptWaiting bool
	// StoppedSets take no appends.
	StoppedSets []byte
}

// AppendTo appends them to a tick's entry. It appends nothing if there are none.
func (o Obstacles) AppendTo(tick []byte) []byte {
	switch {
	case o.KeptWaiting:
		return append(append(tick, 1), o.StoppedSets...)
	case len(o.StoppedSets) > 0:
		return append(append(tick, 0), o.StoppedSets...)
	}
	return tick
}

// ParseObstacles reads those of a tick's body, and points into it. It is false if the body ends with its time.
func ParseObstacles(body []byte) (_ Obstacles, ok bool) {
	if len(body) <= tickTime {
		return Obstacles{}, false
	}
	return Obstacles{body[tickTime]&1 != 0, body[tickTime+1:]}, true
}
