package nodesim

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// read makes one Read and checks it. each, if set, is told the number after each event.
func (w *world) read(ctx context.Context, who string, c *driftproof.Client, shard string, o driftproof.ReadOptions, each func(seq)) {
	var next seq
	l := w.ledger
	who = fmt.Sprintf("%s, reading %+v,", who, o)
	was, began, whole := l.bounds()[shard], l.now(), true
	for e, err := range c.Read(ctx, shard, o) {
		if trimmed, ok := errors.AsType[*driftproof.TrimmedError](err); ok {
			if l.startsAt(who, shard, trimmed.First); trimmed.First <= max(next, o.From) {
				w.failf("%s was told that %s starts at %d, so nothing that it wanted is gone", who, shard, trimmed.First)
			}
			return
		} else if errors.Is(err, driftproof.ErrWrongCluster) && next == 0 && o.From > 1 && o.Mark == "" && w.recoveries.count() > 0 {
			o.Mark = "any" // the ledger's numbers are those of the present history
			w.read(ctx, who, c, shard, o, each)
			return
		} else if !w.expect(ctx, err, who+" "+shard) {
			return
		}
		switch due := max(next, o.From); {
		case due != 0 && e.Seq != due || e.Shard != shard:
			w.failf("promise 2: %s got number %d of %s where %d of %s was due", who, e.Seq, e.Shard, due, shard)
		case !o.Stale && e.Seq < was.gone:
			w.failf("%s got number %d of %s, after a trim below %d was confirmed", who, e.Seq, shard, was.gone)
		case due == 0 && o.Last == 0 && o.Since.IsZero():
			l.startsAt(who, shard, e.Seq)
		}
		if whole, next = l.saw(who, e), e.Seq+1; each != nil {
			each(next)
		}
	}
	switch {
	case !whole:
		w.failf("%s ended inside a batch of %s, after number %d", who, shard, next-1)
	case o.Stale || !o.Since.IsZero():
	case next != 0:
		l.endsAt(who, shard, next, was, began)
	case o.From == 0:
		l.startsAt(who, shard, was.end)
	case o.From < was.end:
		w.failf("promise 1: %s got nothing of %s, after number %d was confirmed or read", who, shard, was.end-1)
	}
}

// describe makes one Describe and checks it.
func (w *world) describe(ctx context.Context, who string, c *driftproof.Client, shard string) driftproof.ShardInfo {
	was, began := w.ledger.bounds()[shard], w.ledger.now()
	info, err := c.Describe(ctx, shard)
	if !w.expect(ctx, err, who+" describing "+shard) {
		return info
	}
	w.ledger.endsAt(who, shard, info.Next, was, began)
	if w.ledger.startsAt(who, shard, info.First); info.First < was.gone {
		w.failf("%s found that %s starts at %d, after a trim below %d was confirmed", who, shard, info.First, was.gone)
	}
	return info
}

func (w *world) list(ctx context.Context, who string, c *driftproof.Client, prefix string) {
	for info, err := range c.Shards(ctx, prefix) {
		if w.expect(ctx, err, "listing shards") && (info.Pool != mistypedPool || info.Next != 1) {
			w.ledger.startsAt(who, info.Shard, info.First)
		}
	}
}

// browse makes reads and queries of every kind.
func (w *world) browse() {
	const who = "reader"
	p, c := w.newClient(who)
	d := newDice(w.seed, "reads")
	for p.rest(w.loaded, d.upTo(400*time.Millisecond)) {
		shard := pick(d, allShards[0], pick(d, allShards...), pick(d, allShards...))
		from := 1 + seq(d.Uint64N(uint64(w.ledger.bounds()[shard].end)))
		ctx, cancel := clock.WithTimeout(w.loaded, p, 3*time.Second)
		switch d.IntN(8) {
		case 0:
			w.describe(ctx, who, c, shard)
		case 1:
			w.list(ctx, who, c, pick(d, "", "named/"))
			_, err := c.Admin().Pools(ctx)
			w.expect(ctx, err, "listing pools")
		case 2: // a slow reader, past whom the stream grows between pages
			w.read(ctx, who, c, shard, driftproof.ReadOptions{}, func(next seq) {
				if next%16 == 2 {
					p.rest(ctx, d.upTo(300*time.Millisecond))
				}
			})
		default:
			w.read(ctx, who, c, shard, pick(d, driftproof.ReadOptions{}, driftproof.ReadOptions{From: from}, driftproof.ReadOptions{Stale: true},
				driftproof.ReadOptions{Last: 1 + d.IntN(5)}, driftproof.ReadOptions{Since: epoch.Add(d.upTo(w.now()))}), nil)
		}
		cancel()
	}
}

// follow follows one stream and its owner, until it has all that was confirmed before the load ended.
func (w *world) follow(shard string) {
	who := "follower of " + shard
	_, c := w.newClient(who)
	go func() {
		var last token
		for info, err := range c.WatchOwner(w.loaded, shard) {
			if w.expect(w.loaded, err, "watching "+shard) && info.Token < last {
				w.failf("promise 3: a watcher saw the token of %s go from %d to %d", shard, last, info.Token)
			}
			last = info.Token
		}
	}()
	var from seq
	for {
		w.read(context.Background(), who, c, shard, driftproof.ReadOptions{From: from, Follow: true}, func(next seq) { w.followed.Store(shard, next) })
		info := w.describe(context.Background(), who, c, shard) // the read ended at a trim
		from = info.First
	}
}

// A consumer takes the feed in shares, each time from the position that it saved.
type consumer struct {
	w         *world
	name      string
	options   driftproof.FeedOptions
	positions [][]byte
	streams   map[string]*consumed
	// atStart has, for each share, the bounds when its first page had come.
	atStart []map[string]bounds
}

type consumed struct {
	share int
	next  seq
	whole bool // next is where a batch begins
}

func (w *world) newConsumer(name string, o driftproof.FeedOptions) *consumer {
	return &consumer{w: w, name: name, options: o, positions: make([][]byte, o.Shares), streams: map[string]*consumed{}, atStart: make([]map[string]bounds, o.Shares)}
}

func (f *consumer) run(ctx context.Context, p *process, c *driftproof.Client) {
	d := newDice(f.w.seed, f.name+" pages")
	for p.rest(ctx, d.outage()/2) {
		share := d.IntN(f.options.Shares)
		short, cancel := clock.WithTimeout(ctx, p, 2*time.Second)
		if f.positions[share] != nil && d.chance(0.1) {
			f.misuse(short, c, share)
		}
		f.take(short, c, share, d.chance(0.5), pick(d, 1, 3, 30))
		cancel()
	}
}

// misuse offers a position with another selection.
func (f *consumer) misuse(ctx context.Context, c *driftproof.Client, share int) {
	for _, err := range c.Feed(ctx, driftproof.FeedOptions{Prefix: f.options.Prefix + "p", Position: f.positions[share], Share: share, Shares: f.options.Shares}) {
		if f.w.expect(ctx, err, "giving a feed a position of another prefix", driftproof.ErrInvalid) {
			f.w.failf("a feed took a position of another prefix")
		}
		return
	}
}

// take handles up to a number of pages of one share.
func (f *consumer) take(ctx context.Context, c *driftproof.Client, share int, follow bool, pages int) {
	o, l := f.options, f.w.ledger
	o.Share, o.Position, o.Follow = share, f.positions[share], follow
	was := l.bounds()
	for page, err := range c.Feed(ctx, o) {
		if !f.w.expect(ctx, err, f.name) {
			return
		}
		if f.positions[share] = page.Position; f.atStart[share] == nil {
			f.atStart[share] = l.bounds()
		}
		missed := map[string]seq{}
		for _, m := range page.Missed {
			l.startsAt(f.name, m.Shard, m.Before)
			missed[m.Shard] = max(missed[m.Shard], m.Before)
		}
		for _, e := range page.Events {
			s := f.stream(e.Shard, share)
			if limit := max(f.reached(e.Shard), missed[e.Shard]); e.Seq < s.next || e.Seq > limit {
				f.w.failf("promise 2: %s got number %d of %s where %d was due, and was told of a gap only below %d", f.name, e.Seq, e.Shard, s.next, limit)
			}
			s.next, s.whole = e.Seq+1, l.saw(f.name, e)
			if e.Seq < was[e.Shard].gone {
				f.w.failf("%s got number %d of %s, after a trim below %d was confirmed", f.name, e.Seq, e.Shard, was[e.Shard].gone)
			}
		}
		for shard, before := range missed {
			if s := f.stream(shard, share); before > s.next {
				s.next, s.whole = before, true
			}
		}
		for shard, s := range f.streams {
			if page.CaughtUp && s.share == share && (!s.whole || f.reached(shard) < was[shard].end) {
				f.w.failf("%s was told that it has caught up at number %d of %s, which is inside a batch or before number %d", f.name, s.next-1, shard, was[shard].end-1)
			}
		}
		if pages--; pages == 0 {
			return
		}
		was = l.bounds()
	}
}

func (f *consumer) stream(shard string, share int) *consumed {
	if f.streams[shard] == nil {
		f.streams[shard] = &consumed{share: share, whole: true}
	}
	if s := f.streams[shard]; s.share != share {
		f.w.failf("%s got %s in shares %d and %d", f.name, shard, s.share, share)
	}
	return f.streams[shard]
}

// reached returns the highest number that may come next. Events that were gone before the feed began do not count.
func (f *consumer) reached(shard string) (next seq) {
	s := f.streams[shard]
	if s != nil && s.next != 0 {
		return s.next
	}
	for share, all := range f.atStart {
		if s == nil || s.share == share {
			next = max(next, all[shard].deletable())
		}
	}
	return next
}

// finish takes every share to its end, which must be the end of every stream.
func (f *consumer) finish(c *driftproof.Client) {
	for share := range f.options.Shares {
		f.take(context.Background(), c, share, false, -1)
	}
	for shard, b := range f.w.ledger.bounds() {
		if selected := strings.HasPrefix(shard, f.options.Prefix); selected && f.reached(shard) < b.end {
			f.w.failf("%s ended before number %d of %s, which goes on to %d", f.name, f.reached(shard), shard, b.end-1)
		} else if !selected && f.streams[shard] != nil {
			f.w.failf("%s got %s, which its prefix leaves out", f.name, shard)
		}
	}
}
