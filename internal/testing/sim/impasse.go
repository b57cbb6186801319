package sim

import (
	"slices"
	"strings"
)

// impasse is the one state in which a healed cluster may wait for its operator. Damage can lie
// unnoticed in a log's unused space until after another disk is harmed, so a majority of the disks
// can be harmed at once after all. If the only copy of an entry is then damaged, nothing on any disk
// tells this run from one in which the entry was committed.
//
// It is judged by the disks and by what the simulation did to them, and not by what a server says.
// It returns the damaged server, or nil, and the harmed voters that make a majority with it.
func (w *world) impasse() (damaged *server, harmed []*server) {
	if w.leader() != nil {
		return nil, nil
	}
	for _, s := range w.servers {
		if !s.up {
			continue
		}
		damage := s.jobs.Damage()
		if len(damage) == 0 || damage[0].Snapshot || damage[0].First <= w.ledger.last() || !s.isVoterIn(s.view.Members) {
			continue
		}
		id := entryID{index: damage[0].First}
		var err error
		id.term, err = s.logAfterPowerCut().Term(id.index)
		w.check(err, "finding the term of a damaged entry")
		voters := slices.DeleteFunc(slices.Clone(w.servers), func(o *server) bool { return !o.isVoterIn(s.view.Members) })
		harmed = slices.DeleteFunc(slices.Clone(voters), func(o *server) bool { return o == s || o.harm == nil || !o.up || o.view.Sure })
		if 1+len(harmed) > len(voters)/2 && !slices.ContainsFunc(w.servers, func(o *server) bool { return o.wouldKeep(id) }) {
			return s, harmed
		}
	}
	return nil, nil
}

// breakImpasse follows the runbook, and does only what the status tells it to.
func (o *operator) breakImpasse() {
	w := o.w
	damaged, harmed := w.impasse()
	if damaged == nil {
		return
	}
	problem := damaged.core.Status().Problem
	_, advice, _ := strings.Cut(problem, "vouch for ")
	named := slices.DeleteFunc(harmed, func(s *server) bool { return !strings.Contains(advice, s.name+" ") })
	if len(named) == 0 || len(named) != strings.Count(advice, "server ") {
		w.failf("%v does not say which harmed disks it waits for: %s", damaged, problem)
	}
	for _, s := range named {
		w.note("is vouched for", s)
		w.check(s.core.Vouch(), "vouching")
		s.advance()
	}
}
