package nodesim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// saved is a backup, and the streams' bounds from before it was asked for.
type saved struct {
	data []byte
	was  map[string]bounds
}

// backUp often takes the bytes slowly, or from a server that is paused meanwhile, so that merges and trims overtake the backup.
func (o operator) backUp() {
	w, n := o.w, pick(o.dice, o.w.cluster.serversNow()...)
	o.readGap = pick(o.dice, 0, 100*time.Millisecond, 500*time.Millisecond)
	w.locked(func() {
		if o.p.host.window = pick(o.dice, 0, 4<<10); !w.setup.Sheltered && o.chance(0.4) {
			w.after(4*w.setup.Latency+o.upTo(4*w.setup.Latency+w.setup.Sync), func() {
				if w.stormy.Err() == nil {
					storm{w, o.dice}.pause(n.host)
				}
			})
		}
	})
	o.tempt()
	o.backUpFrom(n, 10*time.Second+20*o.readGap)
}

func (o operator) backUpFrom(n *node, timeout time.Duration) bool {
	was := o.w.ledger.bounds()
	ctx, cancel := clock.WithTimeout(context.Background(), o.p, timeout)
	defer cancel()
	resp, data, err := o.request(ctx, n, http.MethodPost, backup.Path, nil)
	if err == nil && resp.StatusCode != http.StatusOK {
		err = errors.New(string(data))
	} else if err == nil && resp.Trailer.Get(backup.ErrorTrailer) != "" {
		err = errors.New(resp.Trailer.Get(backup.ErrorTrailer))
	}
	if o.w.notef("%v: take backup %d from %v: %v", o.p.host, len(o.w.backups), n, err); err == nil {
		b, err := backup.Open(context.Background(), bytes.NewReader(data))
		o.w.must(err, "opening a backup")
		o.w.must(b.Whole(), "checking a backup")
		o.w.backups = append(o.w.backups, saved{data, was})
	}
	return err == nil
}

func (w *world) insistOnBackup(d dice, from []*node) {
	for o := (operator{w: w, p: w.observer, dice: d}); !o.backUpFrom(pick(d, from...), patience/2); {
		w.sleep(time.Second)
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
		highest = max(highest, w.checkGoesOn(d))
	}
}

// checkFeedIsWhole requires that the feed of a cluster at rest has every event that each stream keeps, in order.
func (w *world) checkFeedIsWhole(c *driftproof.Client) {
	ctx, next, end := context.Background(), map[string]seq{}, map[string]seq{}
	for _, shard := range allShards {
		info, err := c.Describe(ctx, shard)
		w.must(err, "describing a shard")
		next[shard], end[shard] = info.First, info.Next
	}
	for page, err := range c.Feed(ctx, driftproof.FeedOptions{}) {
		w.must(err, "taking the whole feed")
		for _, e := range page.Events {
			if e.Seq != next[e.Shard] {
				w.failf("promise 2: the whole feed has number %d of %s where %d was due", e.Seq, e.Shard, next[e.Shard])
			}
			next[e.Shard]++
		}
	}
	if !maps.Equal(next, end) {
		w.failf("the whole feed ends before %v, and the streams before %v", next, end)
	}
}

// checkGoesOn appends enough to a cluster with an old history that its old runs are merged with new ones. It returns the token that it used.
func (w *world) checkGoesOn(d dice) token {
	ctx, data := context.Background(), payload(d, "later", 600)
	c := w.cluster.connect(ctx, w.observer, driftproof.Config{})
	defer c.Close()
	var lease *driftproof.Lease
	var first seq
	w.within("appends that follow the old history", func() {
		var err error
		lease, err = c.Acquire(ctx, namedShards[0])
		w.must(err, "acquiring a shard")
		first = lease.Next()
		for range 100 {
			_, err := lease.Append([]byte("later"), data)
			w.must(err, "appending after the old history")
		}
	})
	w.sleep(3 * time.Second)
	w.within("the cluster to be whole with its old history", func() {
		w.checkFeedIsWhole(c)
		for e, err := range c.Read(ctx, lease.Shard(), driftproof.ReadOptions{From: first}) {
			if w.must(err, "reading after the old history"); !bytes.Equal(e.Data, data) {
				w.failf("number %d of %s reads back as %.40q", e.Seq, e.Shard, e.Data)
			}
		}
		for status := (driftproof.Status{}); status.Health != driftproof.Healthy; w.sleep(300 * time.Millisecond) {
			status, _ = w.cluster.askStatus(ctx, c)
			w.locked(func() { w.cluster.status = status })
		}
	})
	return lease.Token()
}

// checkRestored returns the highest token that it was granted.
func (w *world) checkRestored(from saved, old token) (highest token) {
	ctx, l := context.Background(), w.ledger
	c := w.cluster.connect(ctx, w.observer, driftproof.Config{})
	defer c.Close()
	for _, prefix := range rulePrefixes {
		w.must(c.Admin().PutRetention(ctx, driftproof.Retention{Name: prefix, IsPrefix: true}), "removing a rule")
	}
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
	w.checkFeedIsWhole(c)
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
