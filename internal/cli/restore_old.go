package cli

import (
	"fmt"
	"net"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// oldServerPatience is how long a restore waits for the old servers, whose machines may be gone.
const oldServerPatience = 2 * time.Second

// checkOldStopped fails if anything answers at the address of a server of the backup's cluster, since both clusters would grant the same shards.
// It sends nothing: a server that has no TLS, or is paused, would not say who it is.
func (a *app) checkOldStopped(b *backup.Backup) error {
	ctx, cancel := clock.WithTimeout(a.ctx, a.clock, oldServerPatience)
	defer cancel()
	asking, ctx := errgroup.WithContext(ctx)
	for addr := range strings.FieldsSeq(b.Servers) {
		asking.Go(func() error {
			if conn, _ := new(net.Dialer).DialContext(ctx, "tcp", addr); conn != nil {
				_ = conn.Close()
				return fmt.Errorf("nothing was restored, because something still runs at %s, where cluster %s had a server, and both clusters would grant the same shards. "+
					"Stop the old cluster. Add --beside-old if that is another program, or if no worker will use the new cluster until the old one has stopped", addr, b.Cluster)
			}
			return nil
		})
	}
	return asking.Wait()
}
