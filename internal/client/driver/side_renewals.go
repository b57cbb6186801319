package driver

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// sideRenewalTimeout includes the wait for a free connection, and so bounds how many side renewals a session has under way.
const sideRenewalTimeout = 5 * time.Second

// sendSideRenewal sends a renewal on another connection to the present door. The lock is held.
func (d *Driver) sendSideRenewal(r *pb.RenewRequest) {
	if !d.doors.active.Backlogged() && !d.Core.Doors().Receiving() {
		return // the door is slow to read, and a handshake would slow it further
	}
	addr := d.doors.addr
	go func() {
		ctx, cancel := clock.WithTimeout(context.Background(), d.cfg.Clock, sideRenewalTimeout)
		defer cancel()
		if response, err := d.sideRenewals.Call(ctx, addr, &pb.Request{Body: &pb.Request_Renew{Renew: r}}); err == nil {
			d.Lock()
			defer d.Unlock()
			d.Core.CopyAnswered(wire.Secret(r.GetSession().GetSecret()), r.GetNumber(), response)
		}
	}()
}
