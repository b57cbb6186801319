package state

import "github.com/driftproof/driftproof/internal/pb"

// At version 4 a vouch began no epoch. It made the term leap, and apply then raised the tokens and ended the sessions whose
// workers were ahead of the log. This program never writes such a log, but must replay one with the same results.

const termLeap, tokenLeap = 1 << 19, 1 << 16

func (m *Machine) noteLeap(index, term uint64) {
	switch {
	case m.notedFrom == 0 || m.has(epochs):
	case term < m.term: // a restore, which has its own floor
		m.lastVouch = index
	case term-m.term >= termLeap:
		m.lastGap, m.lastVouch, m.recoveryFloor = index, index, m.HighestToken()+tokenLeap
	}
}

// OldVouch returns the index at which the log went on after its latest vouch of version 4. It is 0 if there was none, or a recovery since.
func (m *Machine) OldVouch() uint64 {
	if m.epochs.RecoveredSince(0) {
		return 0
	}
	return m.lastVouch
}

// barIfAhead bars a session whose worker has had an answer from a part of the log that a vouch has lost. Such a worker
// may hold leases that were never granted here, and its appends and requests would be out of order for ever.
// The renewals of a worker that could not hear are answered and not counted, so they prove nothing. A counter does, since a
// worker sends the next only once the last has succeeded.
//
// The worker may not get this answer, and may be counting from a renewal that was lost. So its shards wait for a whole lease.
func (m *Machine) barIfAhead(s *session, have, heard, counter uint64) error {
	ahead := have > s.log.version()-s.unsent || counter > s.counter+1 || heard > s.number && s.unacknowledgedFor < s.lease
	if !ahead || s.opened > m.lastVouch {
		m.noteCompared(s)
		return nil
	}
	m.editSession(s)
	s.barred, s.renewed = true, m.clock.now
	m.out.Owners, m.out.Closed = true, append(m.out.Closed, s.secret)
	return pb.Errorf(pb.Code_CODE_SESSION_ENDED, "a vouch has lost the latest part of the session, so it has ended, and its leases with it: open a new one")
}

// noteCompared lets a worker have all its session's changes, since it has none from a part of the log that was lost.
func (m *Machine) noteCompared(s *session) {
	if s.compared != m.lastVouch {
		m.editSession(s)
		s.compared, s.unsent = m.lastVouch, 0
	}
}
