package consensus

import (
	"context"
	"errors"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Writing a snapshot slows a server's apply, and on the leader every append waits for that. Servers write the same
// bytes at the same index, so the leader can copy a follower's file instead. See journal/snapshots-from-followers.md.

var errNoCopy = errors.New("no follower's snapshot can be copied")

// CopySnapshot replaces the leader's snapshot by a follower's newer one, and waits for one until the context ends.
// After an error, save one with SaveSnapshot.
func (n *Node) CopySnapshot(ctx context.Context) error {
	var job *Fetch
	if err := n.await(ctx, func() (bool, error) {
		if c := n.core; !c.leading() || len(c.members.GetMembers()) == 1 {
			return false, errNoCopy
		}
		if job = n.core.newerSnapshot(); job != nil {
			n.group.Add(1)
		}
		return job != nil, nil
	}); err != nil {
		return err
	}
	defer n.group.Done()
	err := n.download(job)
	if job.received == nil {
		return err
	}
	// The follower may have saved a later one since, and the state must not be restored from it.
	p, usable := position{job.received.Index, job.received.Term}, false
	n.run(func(clock.Instant) {
		usable = err == nil && n.core.log.holds(p) && p.index <= n.core.appliedAndSynced()
	})
	if !usable {
		return errors.Join(errNoCopy, err, job.received.Discard())
	}
	if err := n.disk.check(job.received.Install()); err != nil {
		return err
	}
	n.run(func(clock.Instant) { n.core.SnapshotSaved(p.index) })
	return nil
}

// newerSnapshot returns a job to fetch the newest of the followers' snapshots, or nil if none is newer than the leader's.
func (c *Core) newerSnapshot() (job *Fetch) {
	newest := c.snapshot.index
	for _, m := range c.members.GetMembers() {
		if m.Id == c.id || !c.present(m.Id) {
			continue
		}
		if index := c.peer(m.Id).snapshot; index > newest && index <= c.appliedAndSynced() {
			job, newest = &Fetch{From: m, AtLeast: index}, index
		}
	}
	return job
}
