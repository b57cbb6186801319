package door

import (
	"errors"
)

var errNoLeader = errors.New("the door is not in touch with a leader")

// InTouch reports whether the door has lately heard from a leader.
func (d *Door) InTouch() bool { return d.upstream.InTouch() }

// Ready says why clients should not be sent to this door now, or a restart not go on to the next node, or returns nil.
func (d *Door) Ready() error {
	switch {
	case !d.InTouch():
		return errNoLeader
	case d.cfg.Server != 0 && !d.upstream.View().Serves(d.cfg.Server):
		return errors.New("the server has not caught up with the leader")
	case d.cfg.Voter != nil:
		return d.cfg.Voter.Whole()
	}
	return nil
}

// Lists reports whether a storage set lists a node. It fails unless a leader has told the door the sets.
func (d *Door) Lists(node uint64) (bool, error) {
	listed, known := d.bundler.Lists(node)
	if !known || !d.InTouch() {
		return false, errNoLeader
	}
	return listed, nil
}
