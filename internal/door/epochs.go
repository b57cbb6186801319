package door

import (
	"context"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// onEpoch runs before the door follows a leader of another epoch. That leader's topology replaces the layout, the barred keys
// and the secret of new passes. A connection keeps its key's id, whose binding keeps it from passing for a later key.
func (d *Door) onEpoch(lost bool) {
	if lost {
		d.keys.forgetAll()
		d.sessions.endAll()
	}
	d.expirePaths(d.beats.Load())
	chain := d.upstream.Epochs()
	d.mu.Lock()
	defer d.mu.Unlock()
	for c := range d.conns {
		if c.isStranger(chain) { // it came before the door could tell
			_ = c.raw.Close()
		}
	}
}

// noteRecovery tells clients of the latest recovery that any server has applied. It needs no leader, since a client that comes during an outage must know which history it began in.
func (d *Door) noteRecovery(chain epoch.Chain) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if floor := chain.Last().GetTokenFloor(); floor > d.recoveryFloor {
		d.recoveryFloor = floor
		d.tellAll()
		d.tellSome(len(d.untold)) // before any answer of the new epoch
	}
}

func (s *sessions) endAll() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for secret, c := range s.conns {
		c.out.Extend(wire.TypeNotices, wire.Notice{Secret: secret, Version: wire.SessionEnded}.AppendTo)
		s.unbind(secret)
	}
}

// Founding names the cluster's first epoch, or is 0 while the door knows of none.
func (d *Door) Founding() uint64 { return d.upstream.Epochs().Founding() }

// ExpectFounding refuses an HTTP request whose client has known another cluster of the same id. ctx comes from WithConn.
func ExpectFounding(ctx context.Context, founding uint64) error {
	if c := httpConnOf(ctx); c != nil {
		return c.of.expectFounding(founding)
	}
	return nil
}

func (c *conn) expectFounding(founding uint64) error {
	if c.founding.Store(founding); !c.isStranger(c.door.upstream.Epochs()) {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "cluster %s has been founded again since this client first reached it, "+
		"so its numbers and tokens have begun anew: restart the client if that was meant", c.door.cfg.Cluster)
}
