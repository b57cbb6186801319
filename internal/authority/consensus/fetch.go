package consensus

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A snapshot is fetched as the blob "snapshot/<fetcher's id>-<random>-<index that it must reach>". The first
// range picks the newest snapshot, and the rest come from the same file, even if a newer one replaces it.
const (
	snapshotKind = "snapshot"
	offerFormat  = "%d-%d-%d"
	// offerLimit is how long the file stays open after a range. The fetcher syncs as it goes.
	offerLimit = 30 * time.Second
)

// offers are the snapshots that other servers are fetching, at most one for each.
type offers struct {
	mu   sync.Mutex
	open map[uint64]*offer
}

type offer struct {
	name   string
	bytes  *io.SectionReader
	close  func()
	expiry clock.Timer
}

func (n *Node) fetch(job *Fetch) {
	err := n.download(job)
	if err == nil {
		err = n.rescue(job)
	}
	n.run(func(clock.Instant) { n.core.Fetched(job, err) })
}

func (n *Node) download(job *Fetch) error {
	name := snapshotKind + "/" + fmt.Sprintf(offerFormat, n.config.ID, rand.Uint64(), job.AtLeast)
	from, to := io.Pipe()
	n.group.Go(func() { to.CloseWithError(n.config.Blobs.Fetch(n.ctx, job.From, name, math.MaxInt64, to)) })
	defer from.Close()
	return n.disk.ReceiveSnapshot(job, from)
}

func (n *Node) offerSnapshot(_ context.Context, name string) (*io.SectionReader, func(), error) {
	var server, random, atLeast uint64
	if _, err := fmt.Sscanf(name, offerFormat, &server, &random, &atLeast); err != nil {
		return nil, nil, fmt.Errorf("%q names no snapshot: %w", name, err)
	}
	n.offers.mu.Lock()
	defer n.offers.mu.Unlock()
	if err := n.ctx.Err(); err != nil {
		return nil, nil, err
	}
	o := n.offers.open[server]
	if o == nil || o.name != name {
		if o != nil {
			o.close()
		}
		bytes, file, err := n.disk.OpenSnapshot(atLeast)
		if err != nil {
			n.reportDamage()
			n.wantSnapshot(atLeast)
			return nil, nil, err
		}
		o = &offer{name: name, bytes: bytes, close: sync.OnceFunc(func() { _ = file.Close() })}
		o.expiry, n.offers.open[server] = n.config.Clock.AfterFunc(offerLimit, o.close), o
	}
	o.expiry.Reset(offerLimit)
	return o.bytes, func() {}, nil
}

// wantSnapshot has one saved if that would reach an index, and the last does not. On a quiet cluster the next may be hours away.
func (n *Node) wantSnapshot(atLeast uint64) {
	n.mu.Lock()
	helps := n.core.snapshot.index < atLeast && atLeast <= n.core.appliedAndSynced()
	n.mu.Unlock()
	if helps && n.config.WantSnapshot != nil {
		n.config.WantSnapshot()
	}
}

func (os *offers) close() {
	os.mu.Lock()
	defer os.mu.Unlock()
	for _, o := range os.open {
		o.expiry.Stop()
		o.close()
	}
}
