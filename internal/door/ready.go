package door

import (
	"errors"
	"slices"
)

var errNoLeader = errors.New("the door is not in touch with a leader")

// Ready says why clients should not be sent to this door now, or a restart not go on to the next node, or returns nil.
func (d *Door) Ready() error {
	switch {
	case !d.InTouch():
		return errNoLeader
	case d.cfg.Server != 0 && !d.upstream.serves(d.cfg.Server):
		return errors.New("the server has not caught up with the leader")
	case d.cfg.Voter != nil:
		return d.cfg.Voter.Whole()
	}
	return nil
}

func (u *upstream) serves(server uint64) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.ContainsFunc(u.links, func(l *link) bool { return l.id == server && l.topology.GetServing() })
}

// Lists reports whether a storage set lists a node. It fails unless a leader has told the door the sets.
func (d *Door) Lists(node uint64) (bool, error) {
	nodes := d.sets.layout.Load().nodes
	if len(nodes) == 0 || !d.InTouch() {
		return false, errNoLeader
	}
	return nodes[node] != nil, nil
}
