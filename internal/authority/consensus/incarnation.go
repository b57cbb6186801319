package consensus

import (
	"cmp"
	"slices"
)

// A witness shows that a disk is as its last run left it. It cannot show that no other machine has
// been the same server since, as a clone can, or a replacement that started while the first was cut
// off. Two such machines could each complete a different majority.
//
// So the runs that share one witness are an incarnation, which has a random name, and a server has one
// incarnation at a time. A new one is entered in the roster before it may become sure: by the leader
// along with the entry that a majority must take without it, or by itself before the round of the
// recovery that every voter must answer. Every message carries its sender's roster, and the receiver
// saves what is new before it acts. Any later majority thus has a server that knows, and that
// ignores the old incarnation. That one becomes unsure when it learns. The roster is also part of every
// write to the log, and a majority has synced the new entry by then, so reboots do not lose it.

// Incarnation says which incarnation of a server counts. Of two, the one with the later Term wins,
// and then the one with the higher Serial.
type Incarnation struct {
	Server, Term, Serial, Name uint64
}

func (a Incarnation) outranks(b Incarnation) bool {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Serial, b.Serial), cmp.Compare(a.Name, b.Name)) > 0
}

// Roster is what one server knows of incarnations.
type Roster struct {
	// Self is the name of that server's own, and is never zero.
	Self uint64
	// Known has at most one for each server. Nobody changes what it holds.
	Known []Incarnation
}

const (
	maxRoster = 1024
	// Within a term, a server's entry for itself is later than any that the leader made, so its serials start higher.
	leaderSerial, ownSerial = 0, 1 << 32
)

func (r Roster) equal(other Roster) bool {
	return r.Self == other.Self && slices.Equal(r.Known, other.Known)
}

// of returns zeros for a server that has no entry.
func (r Roster) of(server uint64) Incarnation {
	for _, in := range r.Known {
		if in.Server == server {
			return in
		}
	}
	return Incarnation{}
}

// replaced reports whether the roster names another incarnation of a server.
func (r Roster) replaced(server, name uint64) bool {
	current := r.of(server).Name
	return current != 0 && current != name
}

// put keeps to maxRoster by dropping the entry that has gone longest without a change.
func (r *Roster) put(in Incarnation) {
	others := slices.DeleteFunc(slices.Clone(r.Known), func(old Incarnation) bool { return old.Server == in.Server })
	r.Known = append(others[max(len(others)+1-maxRoster, 0):], in)
}

// merge takes the entries that outrank its own, and reports whether there were any.
func (r *Roster) merge(other Roster) (learned bool) {
	for _, in := range other.Known {
		if in.outranks(r.of(in.Server)) {
			r.put(in)
			learned = true
		}
	}
	return learned
}

// incarnations is what a server knows of its own incarnation and the others'. It is kept in the witness's folder.
type incarnations struct {
	Roster
	// superseded says that another incarnation has been entered since this one last became sure.
	superseded bool
	// vouched says that an operator made this incarnation sure, and that no leader has been known since.
	// It may have heard nobody, so until then it outbids any entry that it learns of.
	vouched bool
}

// save writes to memory, and seldom, so it need not be a job.
func (l *incarnations) save(c *Core) {
	if err := c.keepIncarnations(*l); err != nil {
		c.fail(err)
	}
}

// enter makes an incarnation the one that counts.
func (l *incarnations) enter(c *Core, server, name, serial uint64) {
	next := Incarnation{server, c.state.Term, serial, name}
	if old := l.of(server); old.Term >= next.Term {
		next.Term, next.Serial = old.Term, max(old.Serial+1, serial)
	}
	l.put(next)
	l.save(c)
}

func (l *incarnations) enterSelf(c *Core) { l.enter(c, c.id, l.Self, ownSerial) }

func (l *incarnations) entered(c *Core) bool { return l.of(c.id).Name == l.Self }

func (l *incarnations) enterByVouch(c *Core) {
	l.vouched = true
	l.enterSelf(c)
}

// endVouch enters a vouched incarnation once more, in the term of its first leader.
func (l *incarnations) endVouch(c *Core) {
	if l.vouched && c.leader != 0 {
		l.vouched = false
		l.enterSelf(c)
	}
}

// renew enters the members again in a new leader's term. An entry that no majority synced can be
// forgotten, and could otherwise come back in a late message and outrank a newer one.
func (l *incarnations) renew(c *Core) {
	for _, m := range c.members.GetMembers() {
		if name := l.of(m.Id).Name; name != 0 {
			l.enter(c, m.Id, name, leaderSerial)
		}
	}
}

// admit is the leader entering an unsure member's incarnation. That must have seen the present entry,
// or a late message from a run that has ended could replace a live one.
func (l *incarnations) admit(c *Core, m *Message) bool {
	current := l.of(m.From)
	if current.Name == m.Roster.Self {
		return true
	}
	if m.Roster.of(m.From) != current {
		return false
	}
	l.enter(c, m.From, m.Roster.Self, leaderSerial)
	return true
}

// recognize takes in a message's roster, and reports whether the rest of the message may be used.
func (l *incarnations) recognize(c *Core, m *Message) bool {
	outdated := l.replaced(m.From, m.Roster.Self) && l.of(m.From).outranks(m.Roster.of(m.From))
	if !outdated && l.merge(m.Roster) {
		l.reviewSelf(c)
	}
	counts := m.Nonce == 0 && m.Kind != KindHello || m.Kind == KindVoteReply
	if counts && m.Roster.Self != 0 && l.replaced(m.From, m.Roster.Self) {
		c.send(Message{Kind: KindHello, To: m.From}) // for its roster
		return false
	}
	return c.out.Err == nil
}

// reviewSelf saves a roster that has changed, and acts on what it says of this server.
func (l *incarnations) reviewSelf(c *Core) {
	replaced := l.replaced(c.id, l.Self)
	if replaced && l.vouched && !c.trust.doubting() {
		l.enterSelf(c)
		return
	}
	l.superseded = l.superseded || replaced
	l.save(c)
	if replaced && !c.trust.doubting() { // it does not stop, since the other may be long gone, and known only from a late message
		c.logger.Warn("another process has run as this server, so this one does not vote until it has caught up: " +
			"if that is a clone or a replacement with the same id, stop one of the two")
		c.distrust(doubtReplaced)
	}
}

const doubtReplaced = "another process has run as this server"
