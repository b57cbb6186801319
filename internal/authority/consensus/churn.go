package consensus

import "time"

const (
	// A stall is a failure only if it is this many times as long as the longest harmless one lately.
	stallMargin = 3
	// A stall is remembered for between one and two of these.
	stallMemory = 5 * time.Second
	// longestSilence is the most that silenceLimit grows to. The other limits on silence grow with it.
	longestSilence = 2 * time.Second
)

// churn stops an overloaded cluster from going through leaders.
//
// On starved machines every leader falls silent now and then, and replacing it only adds to the work.
// An election was needless if the leader that it replaced for silence speaks again soon. That counts as a harmless
// stall of twice the longest, so from the second on, each doubles the silence that this server tolerates.
// A leader that dies or stays away counts for nothing, and a closed connection is never waited for.
type churn struct {
	// deposed led in deposedTerm, and was given up for its silence at deposedAt. Zero if nobody was.
	deposed, deposedTerm uint64
	deposedAt            time.Duration
	// incarnation is the deposed leader's. One that comes back as another had lost its machine.
	incarnation uint64

	// silences has the leader's silences that ended before an election, and writes the slow writes that ended before
	// they counted as hung.
	silences, writes stalls
}

// tolerate returns what a limit on silence has grown to by the stalls seen lately.
func (h *churn) tolerate(limit, age time.Duration) time.Duration {
	silence := min(max(stallMargin*h.silences.longest(age), silenceLimit), longestSilence)
	return limit * (silence / time.Millisecond) / (silenceLimit / time.Millisecond)
}

func (h *churn) noteDeposed(leader, incarnation, term uint64, age time.Duration) {
	h.deposed, h.incarnation, h.deposedTerm, h.deposedAt = leader, incarnation, term, age
}

// heard follows any message from a server. It reports whether that shows one more of several needless elections.
func (h *churn) heard(m *Message, term uint64, age time.Duration) (repeated bool) {
	if m.From != h.deposed || term == h.deposedTerm {
		return false
	}
	if h.deposed = 0; age-h.deposedAt >= longestSilence || m.Roster.Self != h.incarnation {
		return false
	}
	h.silences.note(min(max(2*h.silences.longest(age), silenceLimit/stallMargin), longestSilence), age)
	return h.tolerate(silenceLimit, age) > silenceLimit
}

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
