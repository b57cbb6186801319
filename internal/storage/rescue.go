package storage

import (
	"context"
	"errors"
	"fmt"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
)

// So many bytes of rescued bundles wait for one sync, which is well within the bundle log's queue.
const rescueBatch = 4 << 20

// Rescue copies the bundles of these verdicts of set 0 from the Raft log to the bundle log, where peers can still fetch
// them once the Raft log is gone. It returns when they are synced. The Raft log may lack any of the entries, or have
// others in their place.
func (n *Node) Rescue(ctx context.Context, verdicts []*pb.Verdict) error {
	var buf []byte
	stored, waiting, bytes := make(chan error, len(verdicts)), 0, 0
	await := func() error {
		for bytes = 0; waiting > 0; waiting-- {
			select {
			case err := <-stored:
				if err != nil && !errors.Is(err, bundlelog.ErrErased) { // an erasure begins with a seal
					return err
				}
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	}
	for _, v := range verdicts {
		index := nameOf(v).Logged()
		if index == 0 || !n.cfg.RaftLog.HasEntry(index) {
			continue
		}
		var err error
		if buf, err = n.cfg.RaftLog.ReadEntry(index, buf); err != nil {
			if n.cfg.RaftLog.HasEntry(index) {
				return fmt.Errorf("log entry %d: %w", index, err)
			}
			continue // it has turned out to be damaged
		}
		e, err := wire.ParseEntry(buf)
		if err != nil || wire.BundleSum(e.Body) != v.GetSum() {
			continue
		}
		s := n.host(0)
		if s == nil {
			return errors.New("the folder of set 0 cannot be opened")
		}
		s.log.Append(nameOf(v), v.GetSum(), e.Body, func(err error) { stored <- err })
		if waiting, bytes = waiting+1, bytes+len(e.Body); bytes >= rescueBatch {
			if err := await(); err != nil {
				return err
			}
		}
	}
	return await()
}
