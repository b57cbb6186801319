package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// These count stirs: both the follower's ticks and the leader's beats, since either clock may stand still.
const askAfter, giveUpAfter = 6, 400

// Appends also wait while the log has this much to sync, and the others commit without it. A follower
// that reaches its copies would otherwise put all that is in flight into one write, and its disk
// would seem hung.
const maxUnsynced = 16 << 20

func (c *Core) backlogged() bool {
	return c.state.Commit > c.writer.synced && c.log.weightAfter(c.writer.synced) >= maxUnsynced
}

// hold keeps one leader's appends, in order, until their bodies are back.
type hold struct {
	messages []Message
	term     uint64 // of the last message
	stuck    int    // stirs since an entry was last restored
	blocked  int    // and since one of the first message was
	gather
}

func (h *hold) add(s *spread, m *Message) {
	if catchesUp(m) {
		s.copies.linger()
	}
	if len(h.messages) < maxInflight {
		s.held.Add(1)
		h.messages, h.term = append(h.messages, *m), m.Term
		h.want(m.Entries, func(e *raftpb.Entry) bool { return e.GetType() == entryWithheld && !s.restoreFromCopy(e) })
	}
}

// take puts in the bodies that a server has sent, if this hold asked for them.
func (h *hold) take(s *spread, a *arrival) {
	lacked := h.firstLacks()
	switch asked, whole := h.answered(a); {
	case whole:
		h.stuck = 0
	case asked && a.From == h.leader:
		h.clear(s)
	}
	if h.firstLacks() < lacked {
		h.blocked = 0
	}
}

// firstLacks counts the bodies that hold up the rest. The request for them may have been lost,
// while those for later messages are answered for ever.
func (h *hold) firstLacks() (n int) {
	if len(h.messages) > 0 {
		for _, e := range h.messages[0].Entries {
			if isAbridged(e) {
				n++
			}
		}
	}
	return n
}

// release passes on the messages that can be made whole, for as long as step takes them.
func (h *hold) release(s *spread, step func(*Message) bool) {
	n := 0
	for n < len(h.messages) && h.restore(s, h.messages[n].Entries) && step(&h.messages[n]) {
		n++
	}
	h.drop(s, n)
}

func (h *hold) clear(s *spread) { h.drop(s, len(h.messages)) }

func (h *hold) drop(s *spread, n int) {
	if n == 0 {
		return
	}
	h.messages, h.stuck, h.blocked = slices.Delete(h.messages, 0, n), 0, 0
	s.held.Add(int64(-n))
	if len(h.messages) == 0 {
		h.forget()
	}
}

func (h *hold) restore(s *spread, entries []*raftpb.Entry) bool {
	for _, e := range entries {
		if !isAbridged(e) {
			continue
		}
		if !s.restoreFromCopy(e) {
			return false
		}
		h.stuck, h.blocked = 0, 0
	}
	return true
}

// stir notes that time has passed.
func (h *hold) stir(s *spread) {
	if h.age(); len(h.messages) == 0 {
		return
	}
	switch h.blocked++; h.blocked {
	case askAfter:
		h.stopWaiting(s)
	case giveUpAfter:
		h.blocked = 0
		h.excuse(h.source(h.leader))
	}
	if h.stuck++; h.stuck == giveUpAfter {
		h.clear(s)
	}
}

// stopWaiting wants the copy that holds up the rest, and the others that are missing from the same
// door, which has probably failed.
func (h *hold) stopWaiting(s *spread) {
	i := slices.IndexFunc(h.messages[0].Entries, isAbridged)
	if i < 0 || h.messages[0].Entries[i].GetType() != entryCopied {
		return
	}
	first := h.messages[0].Entries[i]
	door := doorOf(first)
	for _, m := range h.messages {
		h.want(m.Entries, func(e *raftpb.Entry) bool {
			if e.GetType() != entryCopied || doorOf(e) != door || e != first && s.restoreFromCopy(e) {
				return false
			}
			*e.Type = entryWithheld
			s.asked.Add(1)
			return true
		})
	}
}
