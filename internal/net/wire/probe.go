package wire

import "time"

// Probed is a door's answer to a client's probe. It is coded as one byte of flags.
type Probed struct {
	HasLeader bool
	// HoldsAppends says that some of the connection's appends await the leader's answer.
	HoldsAppends bool
	// Receiving answers no probe. It says that a frame of the client's is still arriving, and any probe is behind it.
	// It also comes before the answer to a probe while the leader's answers wait behind a large entry that is on its way.
	Receiving bool
	// LeaderIsLate says that the door has missed a few beats of its leader, though it has yet to give that one up.
	LeaderIsLate bool
}

const (
	probedHasLeader = 1 << iota
	probedHoldsAppends
	probedReceiving
	probedLeaderIsLate
)

// AppendProbe appends the body of a probe that asks for all of Probed.
func AppendProbe(b []byte) []byte { return append(b, probedHoldsAppends) }

// AsksAboutAppends reports whether a probe wants HoldsAppends. A client that sends an empty one takes
// any answer but 1 to mean that there is no leader.
func AsksAboutAppends(probe []byte) bool { return len(probe) > 0 && probe[0]&probedHoldsAppends != 0 }

// AppendTo appends the body of the answer.
func (p Probed) AppendTo(b []byte) []byte {
	var flags byte
	if p.HasLeader {
		flags |= probedHasLeader
	}
	if p.HoldsAppends {
		flags |= probedHoldsAppends
	}
	if p.Receiving {
		flags |= probedReceiving
	}
	if p.LeaderIsLate {
		flags |= probedLeaderIsLate
	}
	return append(b, flags)
}

// ParseProbed reads the body of the answer.
func ParseProbed(body []byte) Probed {
	if len(body) == 0 {
		return Probed{}
	}
	return Probed{HasLeader: body[0]&probedHasLeader != 0, HoldsAppends: body[0]&probedHoldsAppends != 0, Receiving: body[0]&probedReceiving != 0,
		LeaderIsLate: body[0]&probedLeaderIsLate != 0}
}

// LinkProbe is a door's probe of a server, which sends it back with only Full changed. It is coded as three u64s.
type LinkProbe struct {
	// SentAt is a reading of the door's clock.
	SentAt int64
	// LastTrip is how long the last probe took to come back, less what distance explains, or 0.
	LastTrip time.Duration
	// Load is how many bytes of appends the door takes a second.
	Load uint64
	// Overloaded says that the door has a queue because of its load. It is coded in the top bit of Load.
	Overloaded bool
	// Full, from version 7, says that renewals fill the door, and in an answer that they fill any door. It is the next bit.
	Full bool
	// KeepsWaiting, from version 8, says that the door has spent most of the last second not accepting the connections that wait. It is the third bit.
	KeepsWaiting bool
}

const overloadedBit, fullBit, waitingBit = 1 << 63, 1 << 62, 1 << 61

// AppendTo appends the body of the probe, or of its answer.
func (p LinkProbe) AppendTo(b []byte) []byte {
	if p.Overloaded {
		p.Load |= overloadedBit
	}
	if p.Full {
		p.Load |= fullBit
	}
	if p.KeepsWaiting {
		p.Load |= waitingBit
	}
	return le.AppendUint64(le.AppendUint64(le.AppendUint64(b, uint64(p.SentAt)), uint64(p.LastTrip)), p.Load)
}

// ParseLinkProbe reads that body. It is false for an empty probe, which measures nothing.
func ParseLinkProbe(body []byte) (LinkProbe, bool) {
	if len(body) < 24 {
		return LinkProbe{}, false
	}
	load := le.Uint64(body[16:])
	return LinkProbe{int64(le.Uint64(body)), time.Duration(le.Uint64(body[8:])), load % waitingBit,
		load&overloadedBit != 0, load&fullBit != 0, load&waitingBit != 0}, true
}
