package nodesim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/wire"
)

// saved is a backup, and the streams' bounds from before it was asked for.
type saved struct {
	data []byte
	was  map[string]bounds
}

func (o operator) backUp() {
	n, was := pick(o.dice, o.w.cluster.serversNow()...), o.w.ledger.bounds()
	ctx, cancel := clock.WithTimeout(context.Background(), o.p, 5*time.Second)
	defer cancel()
	o.tempt()
	resp, data, err := o.request(ctx, n, http.MethodPost, backup.Path, nil)
	if err == nil && resp.StatusCode == http.StatusOK && resp.Trailer.Get(backup.ErrorTrailer) == "" {
		o.w.notef("%v: took backup %d from %v", o.p.host, len(o.w.backups), n)
		o.w.backups = append(o.w.backups, saved{data, was})
	}
}

// restore ends the cluster, and makes a new one from a backup. It does so twice, with the backups in any order.
func (w *world) restore(d dice) {
	var highest token
	for _, s := range w.ledger.streams {
		for _, grant := range s.grants {
			highest = max(highest, token(grant.Token))
		}
	}
	for round := range min(2, len(w.backups)) {
		for _, n := range w.cluster.nodes {
			n.retire()
		}
		which := d.IntN(len(w.backups))
		w.notef("restoring backup %d", which)
		from := w.backups[which]
		b, err := backup.Open(context.Background(), bytes.NewReader(from.data))
		w.must(err, "opening a backup")
		// Each restore is made on a machine that knows of no other.
		if _, err = b.Renew(context.Background(), w.observer, backup.Record{}, 0); errors.Is(err, backup.ErrNeedsAbove) {
			_, err = b.Renew(context.Background(), w.observer, backup.Record{}, wire.Token(highest))
		}
		w.must(err, "renewing a backup")
		b.State.RevokeKeysExcept(nil)
		w.cluster = w.found(fmt.Sprintf("restored%c", 'A'+round), pick(d, 1, 3), 0, b)
		w.within("the restored cluster to serve", func() { highest = w.checkRestored(from, highest) })
	}
}

// checkFeedIsWhole requires that the feed of a cluster at rest has every event of every stream, in order.
func (w *world) checkFeedIsWhole(c *driftproof.Client) {
	ctx, last := context.Background(), map[string]seq{}
	for page, err := range c.Feed(ctx, driftproof.FeedOptions{}) {
		w.must(err, "taking the whole feed")
		for _, e := range page.Events {
			if last[e.Shard]++; e.Seq != last[e.Shard] {
				w.failf("promise 2: the whole feed has number %d of %s where %d was due", e.Seq, e.Shard, last[e.Shard])
			}
		}
	}
	for _, shard := range allShards {
		info, err := c.Describe(ctx, shard)
		if w.must(err, "describing a shard"); info.Next != last[shard]+1 {
			w.failf("the whole feed has %d events of %s, which has %d", last[shard], shard, info.Next-1)
		}
	}
}

// checkRestored returns the highest token that it was granted.
func (w *world) checkRestored(from saved, old token) (highest token) {
	ctx, l := context.Background(), w.ledger
	c := w.cluster.connect(ctx, w.observer, driftproof.Config{})
	defer c.Close()
	w.must(c.Admin().PutRetention(ctx, driftproof.Retention{Name: "named/", IsPrefix: true}), "removing a rule")
	for _, shard := range allShards {
		const who = "a reader of the restored cluster"
		w.must(c.Admin().PutRetention(ctx, driftproof.Retention{Name: shard}), "removing a rule")
		info, err := c.Describe(ctx, shard)
		w.must(err, "describing a restored shard")
		if was := from.was[shard]; info.Next < was.end || info.First < was.gone {
			w.failf("the restored %s holds %d to %d, and before the backup it held %d to %d", shard, info.First, info.Next-1, was.gone, was.end-1)
		}
		if !w.setup.Deletes { // or else the backup may hold a rule, which has been at work since
			l.startsAt(who, shard, info.First)
		}
		next, whole := info.First, true
		for e, err := range c.Read(ctx, shard, driftproof.ReadOptions{}) {
			if w.must(err, "reading a restored shard"); e.Seq != next {
				w.failf("%s got number %d of %s where %d was due", who, e.Seq, shard, next)
			}
			next, whole = next+1, l.saw(who, e)
		}
		if next != info.Next || !whole {
			w.failf("the restored %s ends at %d, and a read ended at %d or inside a batch", shard, info.Next-1, next-1)
		}
	}
	if !w.setup.Deletes {
		w.checkFeedIsWhole(c)
	}
	for _, shard := range namedShards {
		lease, err := c.Acquire(ctx, shard)
		if w.must(err, "acquiring a restored shard"); lease.Token() <= old {
			w.failf("promise 3: the restored %s has token %d, after token %d", shard, lease.Token(), old)
		}
		highest = max(highest, lease.Token())
		first, err := lease.Append([]byte("new"), []byte("new"))
		w.must(err, "appending to a restored shard")
		for e, err := range c.Read(ctx, shard, driftproof.ReadOptions{From: first}) {
			if w.must(err, "reading a new event"); string(e.Data) != "new" {
				w.failf("a new event of the restored %s reads back as %.40q", shard, e.Data)
			}
		}
		w.must(lease.Release(ctx), "releasing a restored shard")
	}
	return highest
}
