package operations

import (
	"fmt"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// keepHot repeats an append until the test ends.
func keepHot(t *testing.T, lease *driftproof.Lease, cursor []byte, events ...[]byte) {
	var appending sync.WaitGroup
	appending.Go(func() {
		clock.Every(t.Context(), clock.System{}, 50*time.Millisecond, func() {
			_ = lease.Send(t.Context(), cursor, events...) // the test may stop the servers
		})
	})
	t.Cleanup(appending.Wait)
}

func TestHotRanksBothWaysWithinAKeysReach(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1, Secure: true})
	shows := func(key, pattern string, args ...string) {
		t.Helper()
		eventually(t, func() error {
			out, err := command(append(c.env(), "DRIFTPROOF_KEY="+key), args...).CombinedOutput()
			if check(t, err); !regexp.MustCompile(pattern).Match(out) {
				return fmt.Errorf("%v printed:\n%s", args, out)
			}
			return nil
		})
	}
	shows(c.Key, "no shard has stored", "hot")
	for shard, events := range map[string][][]byte{"scans/many": make([][]byte, 500), "photos/large": {make([]byte, 100_000)}} {
		lease, err := c.client().Acquire(deadline(t), shard)
		check(t, err)
		keepHot(t, lease, nil, events...)
	}
	shows(c.Key, `^SHARD.*\nscans/many .*\nphotos/large .*\n$`, "hot")
	shows(c.Key, `^\{"shard":"photos/large","events_per_second":.*\n\{"shard":"scans/many".*\n$`, "hot", "--by", "bytes", "--json")
	shows(c.newKey(driftproof.RoleRead, "photos"), `^.*other shards are hidden.*\nSHARD.*\nphotos/large .*\n$`, "hot")
	fails(t, command(append(c.env(), "DRIFTPROOF_KEY="+c.newKey(driftproof.RoleMonitor, "")), "hot"), "all hidden from this key")
}
