package door

import (
	"context"
	"errors"
	"slices"

	"github.com/driftproof/driftproof/internal/door/upstream"
	"github.com/driftproof/driftproof/internal/net/wire"
)

var (
	errNoLeader = errors.New("the door is not in touch with a leader")
	errJustWoke = errors.New("the node has just woken from a pause, and has yet to hear from a leader")
)

// InTouch reports whether the door has lately heard from a leader.
func (d *Door) InTouch() bool { return d.upstream.InTouch() }

// LeaderIsLate reports whether the door has missed a few beats of a leader that it has yet to give up.
func (d *Door) LeaderIsLate() bool {
	_, late := d.upstream.Touch()
	return late
}

// ReachesAServer reports whether the door has lately heard from any server.
func (d *Door) ReachesAServer() bool {
	return slices.ContainsFunc(d.upstream.View().Links, func(l upstream.LinkView) bool { return l.Alive })
}

// Ready says why clients should not be sent to this door now, or a restart not go on to the next node, or returns nil.
func (d *Door) Ready() error { return d.ready(false) }

// ReadyFor is Ready for a probe on the connection that ctx names. No clock need show a pause, so a server asks a majority each
// time. It does not for its own clients, which all probe when answers are late, and whose real calls show what is wrong.
func (d *Door) ReadyFor(ctx context.Context) error {
	c := httpConnOf(ctx)
	return d.ready(c == nil || !c.keyed.Load())
}

func (d *Door) ready(afresh bool) error {
	switch {
	case !d.InTouch():
		return errNoLeader
	case d.upstream.JustWoke():
		return errJustWoke
	case d.LeaveWithinMs() > 0 && len(d.upstream.Blocked().Lasting(wire.BlockedBeats)) > 0:
		return errors.New("the door gets no appends stored on some storage set, and other doors may")
	case d.cfg.Server != 0 && !d.upstream.View().Serves(d.cfg.Server):
		return errors.New("the server has not caught up with the leader")
	case d.cfg.Voter != nil:
		return d.cfg.Voter.Whole(afresh)
	}
	return nil
}

// Lists reports whether a storage set lists a node. It fails unless a leader has told the door the sets.
func (d *Door) Lists(node uint64) (bool, error) {
	listed, known := d.bundler.Lists(node)
	if !known || !d.InTouch() {
		return false, errNoLeader
	}
	if d.upstream.JustWoke() {
		return false, errJustWoke
	}
	return listed, nil
}

// Pass returns once the door has taken its turn.
func (d *Door) Pass() {
	d.connections()
	d.upstream.View()
}
