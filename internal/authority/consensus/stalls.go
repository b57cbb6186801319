package consensus

import "time"

const (
	// A stall is a failure only if it is this many times as long as the longest harmless one lately.
	stallMargin = 3
	// A stall is remembered for between one and two of these.
	stallMemory = 5 * time.Second
)

// stalls remembers the longest recent wait that ended well.
//
// An overloaded machine stalls briefly and often before it stalls for long, whereas one that fails
// gives no warning. So limits that follow the stalls spare the first, and cost the second no time.
type stalls struct {
	period            time.Duration // the number of the stallMemory that current belongs to
	current, previous time.Duration
}

func (s stalls) at(age time.Duration) stalls {
	switch period := age / stallMemory; period {
	case s.period:
		return s
	case s.period + 1:
		return stalls{period: period, previous: s.current}
	default:
		return stalls{period: period}
	}
}

func (s *stalls) note(length, age time.Duration) {
	*s = s.at(age)
	s.current = max(s.current, length)
}

func (s stalls) longest(age time.Duration) time.Duration {
	s = s.at(age)
	return max(s.current, s.previous)
}
