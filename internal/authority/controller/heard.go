package controller

import (
	"slices"

	"github.com/driftproof/driftproof/internal/sets"
)

// HeardAll reports whether this server leads, and has polled every storage node in its term, with or without an answer.
// A poll that timed out does not count, since it may have spent its time on handshakes. It does not block.
func (c *Controller) HeardAll() bool {
	if c.health.Load() == nil {
		return false
	}
	for _, n := range *c.managed.Load() {
		if n != c.Nodes.own && !n.polled.Load() {
			return false
		}
	}
	return true
}

// HeardASet reports whether, in this server's term as the leader, most nodes of one set have answered a poll. Servers do not
// count, and a cluster with no other nodes has nobody to hear. It does not block.
func (c *Controller) HeardASet(term uint64) bool {
	asked := c.asked.Load()
	if asked == nil || asked.term != term {
		return false
	}
	return len(asked.sets) == 0 || slices.ContainsFunc(asked.sets, func(nodes []*Node) bool {
		answers := 0
		for _, n := range nodes {
			if report := n.report.Load(); report != nil && report.NodeReport != nil {
				answers++
			}
		}
		return 2*answers > len(nodes)
	})
}

// askedNodes are those that the leader of a term polls and that are not servers, by set.
type askedNodes struct {
	term uint64
	sets [][]*Node
}

// noteAsked must follow watchNode, which forgets the reports of earlier terms.
func (c *Controller) noteAsked(s *RaftView, views []sets.View) {
	asked := &askedNodes{term: s.Term}
	for _, v := range views {
		var nodes []*Node
		for _, m := range v.GetMembers() {
			if !sets.Lists(views[0], m.GetId()) {
				nodes = append(nodes, c.Nodes.Of(m))
			}
		}
		if len(nodes) > 0 {
			asked.sets = append(asked.sets, nodes)
		}
	}
	c.asked.Store(asked)
}
