package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// oldServerPatience is how long a restore waits for the old servers, whose machines may be gone.
const oldServerPatience = 2 * time.Second

// checkOldStopped fails if a server of the backup's cluster answers at its address. Both clusters would grant the same shards.
func (a *app) checkOldStopped(b *backup.Backup) error {
	ctx, cancel := clock.WithTimeout(a.ctx, a.clock, oldServerPatience)
	defer cancel()
	asking, ctx := errgroup.WithContext(ctx)
	for addr := range strings.FieldsSeq(b.Servers) {
		asking.Go(func() error {
			if id := identityAt(ctx, addr); id.Cluster == b.Cluster {
				return fmt.Errorf("nothing was restored, because %v still runs at %s, and both clusters would grant the same shards. "+
					"Stop the old cluster, or add --beside-old if no worker will use the new one until you have", id, addr)
			}
			return nil
		})
	}
	return asking.Wait()
}

// identityAt returns whose certificate answers at an address, or nobody. It ends the handshake there, and sends nothing.
func identityAt(ctx context.Context, addr string) (id security.Identity) {
	dialer := tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) error { //nolint:gosec // a false answer only refuses
		id, _ = security.IdentityOf(state.PeerCertificates[0])
		return errors.ErrUnsupported
	}}}
	_, _ = dialer.DialContext(ctx, "tcp", addr) // it always fails
	return id
}
