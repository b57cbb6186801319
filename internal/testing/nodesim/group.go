package nodesim

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/driftproof/driftproof"
)

const groupName, groupShares, groupMembers = "group", 3, 2

// A group is a consumer group of all streams, whose members are paused, cut off and now and then fail a page.
type group struct {
	w       *world
	mu      sync.Mutex
	streams map[string]*groupStream
	// rewound has, for each share, the highest token whose saves a seek may have undone.
	rewound [groupShares]token
}

type groupStream struct {
	share int
	// next is one past the highest number that any member has handled or was told is gone.
	next seq
	// again is the same since the last seek to the start began.
	again seq
	// saved has, for each token, the number below which its confirmed saves have passed the stream.
	saved map[token]seq
}

// startGroup needs the group to exist.
func (w *world) startGroup() *group {
	g := &group{w: w, streams: map[string]*groupStream{}}
	w.ledger.mu.Lock()
	for share := range groupShares { // lists show them, and they hold no events
		w.ledger.streams[fmt.Sprint(groupName, "/", share)] = &stream{bounds: bounds{end: 1, gone: 1, asked: 1}}
	}
	w.ledger.mu.Unlock()
	for i := range groupMembers {
		name := fmt.Sprint("member", i+1)
		go func() {
			p, c := w.newClient(name)
			d, began := newDice(w.seed, name), w.ledger.now()
			w.must(c.Consume(context.Background(), groupName, func(s *driftproof.Share) error {
				w.ledger.noteGrant(s.Name(), s.Token(), 1, nil, began)
				return g.consume(name, p, d, s)
			}), name+" consuming")
		}()
	}
	w.operate("keeper of the group", operator.pauseGroup, operator.pauseGroup, operator.pauseGroup, operator.peek, g.rewind)
	return g
}

func (g *group) consume(who string, p *process, d dice, share *driftproof.Share) error {
	var last driftproof.FeedPage
	for page, err := range share.Pages(driftproof.PageOptions{SkipTrimmed: true}) {
		if !g.w.expect(share.Draining(), err, who, driftproof.ErrNotStored) {
			return err
		}
		g.mu.Lock()
		fails, takes := g.w.stormy.Err() == nil && d.chance(0.05), d.upTo(200*time.Millisecond)
		for _, e := range last.Events { // a page comes only once the one before is saved
			g.streams[e.Shard].saved[share.Token()] = e.Seq + 1
		}
		if !fails {
			g.handle(who, share, page)
		}
		g.mu.Unlock()
		if last = page; fails {
			return errors.New("the page fails")
		}
		p.rest(share.Draining(), takes)
	}
	return nil
}

func (g *group) handle(who string, share *driftproof.Share, page driftproof.FeedPage) {
	bounds := g.w.ledger.bounds()
	for _, e := range page.Events {
		s := g.streams[e.Shard]
		if s == nil {
			s = &groupStream{share: share.Index(), next: 1, again: 1, saved: map[token]seq{}}
			g.streams[e.Shard] = s
		}
		if s.share != share.Index() || e.Seq > max(s.next, bounds[e.Shard].deletable()) {
			g.w.failf("promise 2: %s got number %d of %s in share %d, where %d was due in share %d", who, e.Seq, e.Shard, share.Index(), s.next, s.share)
		}
		var saved seq
		for t, before := range s.saved {
			if g.rewound[share.Index()] < t && t <= share.Token() {
				saved = max(saved, before)
			}
		}
		if e.Seq < saved {
			g.w.failf("%s got number %d of %s under token %d, though a position past %d was saved", who, e.Seq, e.Shard, share.Token(), saved-1)
		}
		g.w.ledger.saw(who, e)
		if s.next = max(s.next, e.Seq+1); e.Seq <= max(s.again, bounds[e.Shard].deletable()) {
			s.again = max(s.again, e.Seq+1)
		}
	}
}

// catchUp waits until the members have handled all that is confirmed by now, unless it may have been deleted.
func (g *group) catchUp() {
	due := g.w.ledger.bounds()
	handled := func() bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		for shard, b := range g.w.ledger.bounds() {
			if s := g.streams[shard]; max(b.deletable(), 1) < due[shard].end && (s == nil || s.again < due[shard].end) {
				return false
			}
		}
		return true
	}
	for !handled() {
		g.w.sleep(50 * time.Millisecond)
	}
}

// pauseGroup checks that a resume stays, whatever copies of the pause are still on their way.
func (o operator) pauseGroup() {
	o.try("pause the group", func(ctx context.Context) error { return o.c.Admin().PausePool(ctx, groupName) })
	o.p.rest(o.w.stormy, o.upTo(300*time.Millisecond))
	o.insist("resume the group", func(ctx context.Context) error { return o.c.Admin().ResumePool(ctx, groupName) })
	o.p.rest(o.w.stormy, o.upTo(2*time.Second))
	got, err := o.c.Admin().Pool(context.Background(), groupName)
	if o.w.must(err, "describing the group"); got.State != driftproof.PoolActive {
		o.w.failf("the group is %s, after a resume was confirmed", got.State)
	}
}

// rewind moves the group to the start, after which it must handle all that is kept again.
func (g *group) rewind(o operator) {
	g.mu.Lock()
	for _, s := range g.streams {
		s.again = 1
	}
	for share := range g.rewound {
		g.rewound[share] = math.MaxUint64
	}
	g.mu.Unlock()
	o.insist("move the group to the start", func(ctx context.Context) error {
		return o.c.Admin().Seek(ctx, groupName, driftproof.SeekOptions{Start: true})
	})
	for share := range groupShares {
		info, err := o.c.Describe(context.Background(), fmt.Sprint(groupName, "/", share))
		o.w.must(err, "describing a share")
		g.mu.Lock()
		g.rewound[share] = info.Token
		g.mu.Unlock()
	}
}

func (o operator) peek() {
	o.try("peek at a share", func(ctx context.Context) error {
		e, err := o.c.Admin().Peek(ctx, groupName, o.IntN(groupShares))
		if _, trimmed := errors.AsType[*driftproof.TrimmedError](err); trimmed && o.w.setup.Deletes {
			return nil
		} else if e != nil {
			o.w.ledger.saw(o.p.host.name, *e)
		}
		return err
	})
}
