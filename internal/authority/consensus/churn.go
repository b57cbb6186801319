package consensus

import "time"

const (
	// The limits on silence double at most this often, which takes silenceLimit to 2 s.
	maxTolerance = 3
	// One needless election is forgotten after this long without another.
	forgetAfter = 30 * time.Second
)

// churn stops an overloaded cluster from going through leaders.
//
// On starved machines every leader falls silent now and then, and replacing it only adds to the work.
// An election was needless if the leader that it replaced for silence speaks again soon. From the second
// of those on, each doubles the silence that this server tolerates. A leader that dies or stays away
// counts for nothing, and a closed connection is never waited for.
type churn struct {
	// deposed led in deposedTerm, and was given up for its silence at deposedAt. Zero if nobody was.
	deposed, deposedTerm uint64
	deposedAt            time.Duration
	// incarnation is the deposed leader's. One that comes back as another had lost its machine.
	incarnation uint64

	needless  int
	changedAt time.Duration // of needless

	// silences has the leader's silences that ended before an election, and writes the slow writes that ended before
	// they counted as hung.
	silences, writes stalls
}

// tolerate returns what a limit on silence has grown to, by needless elections or by the stalls seen lately.
func (h *churn) tolerate(limit, age time.Duration) time.Duration {
	stretched := limit * (stallMargin * h.silences.longest(age) / time.Millisecond) / (silenceLimit / time.Millisecond)
	return min(max(limit<<max(h.needless-1, 0), stretched), limit<<maxTolerance)
}

func (h *churn) noteDeposed(leader, incarnation, term uint64, age time.Duration) {
	h.deposed, h.incarnation, h.deposedTerm, h.deposedAt = leader, incarnation, term, age
}

// heard follows any message from a server. It reports whether that shows one more of several needless elections.
func (h *churn) heard(m *Message, term uint64, age time.Duration) (repeated bool) {
	if m.From != h.deposed || term == h.deposedTerm {
		return false
	}
	if h.deposed = 0; age-h.deposedAt >= silenceLimit<<maxTolerance || m.Roster.Self != h.incarnation {
		return false
	}
	h.needless, h.changedAt = min(h.needless+1, maxTolerance+1), age
	return h.needless > 1
}

func (h *churn) forget(age time.Duration) {
	if h.needless > 0 && age-h.changedAt >= forgetAfter {
		h.needless, h.changedAt = h.needless-1, age
	}
}
