package storage

import (
	"context"
	"errors"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// smallRuns are archived runs that a feed fetches whole and side by side, since its page has room for several.
type smallRuns struct {
	*batch
	next []*ahead
}

func (s *smallRuns) drop() {
	if s.batch != nil {
		s.close()
	}
	*s = smallRuns{}
}

// passesEarlierStreams moves past the runs from before any of the feed's streams existed, and reports whether there were any.
func (p *pager) passesEarlierStreams(l *layout) bool {
	if len(p.Ranges) == 0 || p.locators.Await(p.ctx, l.runs) != nil {
		return false
	}
	before := p.at.After
	p.pass(min(p.locators.Before(l.runs, p.Ranges[0], before), p.Goal), 0)
	return p.at.After > before
}

// openSource is set.open from the feed's place on.
func (p *pager) openSource(l *layout, ss *sources, i int) (run.Contents, error) {
	shard, seq := wire.ShardID(p.at.Shard), wire.Seq(p.at.Seq)
	if r := ss.list[i].run; len(ss.list) == 1 && r.Archived && r.Events > 0 {
		if len(p.small.next) == 0 || p.small.next[0].run != r {
			p.fetchSmall(l.runs.Overlap(r.After, p.Goal))
		}
		if len(p.small.next) > 0 && p.small.next[0].run == r {
			a := p.small.next[0]
			p.small.next = p.small.next[1:]
			return p.openSmall(a, shard, seq)
		}
	}
	if r := ss.list[i].run; r.Archived && p.Subject == "" && !p.labels {
		return p.openLarge(r, shard, seq)
	}
	return p.open(p.ctx, ss, i, shard, seq)
}

// openLarge fetches the blocks of the feed's streams ahead of it, also for the pages that follow.
func (p *pager) openLarge(r catalog.Run, shard wire.ShardID, seq wire.Seq) (run.Contents, error) {
	h, err := p.hold(p.ctx, r)
	if err != nil {
		return run.Contents{}, err
	}
	object := &scanning{pager: p, name: p.archiver.ObjectName(r.Info), run: r.Info, index: h.Reader}
	return run.Contents{Header: h.Header(), Spans: runCursor{FileCursor: p.indexOf(p.ctx, h, object).Seek(object, shard, seq), handle: h}}, nil
}

// openSmall waits for the archive only once the feed needs a byte that the node lacks.
func (p *pager) openSmall(a *ahead, shard wire.ShardID, seq wire.Seq) (run.Contents, error) {
	object := &awaited{ctx: p.ctx, batch: p.small.batch, ahead: a}
	h, err := p.holdNearby(p.ctx, a.run)
	if errors.Is(err, catalog.ErrNoIndex) {
		h, err = p.catalog.HoldWith(a.run, object)
	}
	if err != nil {
		return run.Contents{}, err
	}
	return run.Contents{Header: h.Header(), Spans: runCursor{FileCursor: p.indexOf(p.ctx, h, object).Seek(object, shard, seq), handle: h}}, nil
}

// awaited reads an object that is being fetched.
type awaited struct {
	ctx   context.Context
	batch *batch
	ahead *ahead
	came  bool
}

func (o *awaited) ReadAt(b []byte, offset int64) (_ int, err error) {
	if !o.came {
		if o.came, err = o.batch.await(o.ctx, o.ahead, false); err != nil {
			return 0, err
		}
	}
	return o.ahead.ReadAt(b, offset)
}

func (p *pager) fetchSmall(runs catalog.Runs) {
	p.small.drop()
	count := 0
	for room := int64(p.Bytes); count < min(len(runs), runsAtOnce, mostFetching-int(p.node.fetching.Load())) && runs[count].Archived && runs[count].Bytes <= room; count++ {
		room -= runs[count].Bytes
	}
	if count < 2 {
		return
	}
	b := p.newBatch(p.ctx, 0)
	p.small.batch = b
	for _, r := range runs[:count] {
		if r.Events > 0 { // or else the node has all of it
			p.small.next = append(p.small.next, b.start(r, func(a *ahead) error {
				a.object = p.archiver.Object(b.ctx, r.Info, true) // whose cache serves a group's other shares too
				a.fetch([]byteRange{{0, r.Bytes}})
				return nil
			}, func(*ahead, int) ([]byteRange, int) { return nil, 0 }))
		}
	}
}
