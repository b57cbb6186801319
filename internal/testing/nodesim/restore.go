package nodesim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/server"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// saved is a backup, and the streams' bounds from before it was asked for.
type saved struct {
	// It is a file's data, or has an id in a repository's folder.
	data   []byte
	folder *disk.Mem
	id     string
	was    map[string]bounds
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
		o.w.backups = append(o.w.backups, saved{data: data, was: was})
	}
	return err == nil
}

func (w *world) insistOnBackup(d dice, from []*node) {
	for o := (operator{w: w, p: w.observer, dice: d}); !o.backUpFrom(pick(d, from...), patience/2); {
		w.sleep(time.Second)
	}
}

// restoring is a backup, and where it is to go.
type restoring struct {
	*backup.Backup
	// sets has the sizes of the new sets of storage nodes.
	sets []int
	// deferred, unless nil, is where each node fetches its events.
	deferred *backup.Repository
}

func (w *world) beginRestore(d dice, from saved) *restoring {
	ctx, r := context.Background(), new(restoring)
	for range pick(d, 0, 1, 1, 2) {
		r.sets = append(r.sets, d.setSize())
	}
	var err error
	switch repository := openRepository(from.folder, w.observer); {
	case from.folder == nil:
		r.Backup, err = backup.Open(ctx, bytes.NewReader(from.data))
	case d.chance(0.5):
		r.Backup, err = repository.Open(ctx, from.id)
	default:
		r.Backup, err = repository.OpenDeferred(ctx, from.id)
		r.deferred = &repository
	}
	w.must(err, "opening a backup")
	return r
}

// place gives the cluster its storage nodes, and the backup's sets to them.
func (r *restoring) place(c *cluster) *backup.Backup {
	members := make([][]*pb.SetMember, len(r.sets))
	for i, size := range r.sets {
		s := &set{size: size}
		for range size {
			n := c.storageMachine(s)
			c.w.locked(func() { c.nodes = append(c.nodes, n) })
			members[i] = append(members[i], &pb.SetMember{Id: n.id, PeerAddr: n.addr(peerPort)})
		}
	}
	c.w.must(r.Place(members), "placing the sets")
	return r.Backup
}

// fetch may lose the node's power once, and then begins again.
func (r *restoring) fetch(n *node) {
	n.data.StopAfter(n.dice.IntN(60))
	_ = server.FetchEvents(context.Background(), n.name, n.data.Mem, *r.deferred)
	if n.data.Crash(); slices.Contains(n.data.Files(), backup.OrderFile) {
		n.c.w.must(server.FetchEvents(context.Background(), n.name, n.data.Mem, *r.deferred), "fetching a node's events")
	}
}

// restore ends the cluster, and makes a new one from a backup. It does so twice, with the backups in any order.
func (w *world) restore(d dice) {
	var highest token
	forkedBefore := w.recoveries.count() > 0
	for _, s := range w.ledger.streams {
		for _, grant := range s.grants {
			highest = max(highest, token(grant.Token))
		}
	}
	for round := range min(2, len(w.backups)) {
		for _, n := range w.cluster.nodes {
			n.retire()
		}
		// The last two are the repository's, which would seldom be drawn from among many files.
		which := pick(d, d.IntN(len(w.backups)), max(len(w.backups)-1-d.IntN(2), 0))
		from := w.backups[which]
		b := w.beginRestore(d, from)
		w.notef("restoring backup %d %s, with sets of %v, deferred: %v", which, from.id, b.sets, b.deferred != nil)
		// Each restore is made on a machine that knows of no other.
		_, err := b.Renew(context.Background(), w.observer, backup.Record{}, 0)
		if errors.Is(err, backup.ErrNeedsAbove) {
			_, err = b.Renew(context.Background(), w.observer, backup.Record{}, wire.Token(highest))
		}
		w.must(err, "renewing a backup")
		if b.State.AwaitLeases(0, nil); b.State.OpensIn() > patience/2 {
			b.State.AwaitLeases(0, new(time.Duration(0))) // which is true, since every worker has been killed
		}
		b.State.RevokeKeysExcept(nil)
		w.cluster = w.found(fmt.Sprintf("restored%c", 'A'+round), pick(d, 1, 3), 0, b)
		w.within("the restored cluster to serve", func() { highest = w.checkRestored(from, highest, forkedBefore) })
		highest = max(highest, w.checkGoesOn(d))
	}
}

// checkFeedIsWhole requires that the feed of a cluster at rest has every event that each stream keeps, in order.
func (w *world) checkFeedIsWhole(c *driftproof.Client) {
	ctx, next, end := context.Background(), map[string]seq{}, map[string]seq{}
	for _, shard := range slices.Concat(allShards, inboxShards) {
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
		for e, err := range c.Read(ctx, lease.Shard(), driftproof.ReadOptions{From: first, Mark: "any"}) {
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

// checkRestored returns the highest token that it was granted. forkedBefore says that the history has an earlier fork than the latest recovery's.
func (w *world) checkRestored(from saved, old token, forkedBefore bool) (highest token) {
	ctx, l := context.Background(), w.ledger
	c := w.cluster.connect(ctx, w.observer, driftproof.Config{})
	defer c.Close()
	for _, prefix := range rulePrefixes {
		w.must(c.Admin().Forced().PutRetention(ctx, driftproof.Retention{Name: prefix, IsPrefix: true}), "removing a rule")
	}
	for _, shard := range allShards {
		const who = "a reader of the restored cluster"
		w.must(c.Admin().Forced().PutRetention(ctx, driftproof.Retention{Name: shard}), "removing a rule")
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
		w.checkAtFork(c, shard, first, forkedBefore)
		w.must(lease.Release(ctx), "releasing a restored shard")
	}
	return highest
}
