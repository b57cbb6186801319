package query

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/turns"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

const (
	// A feed that is behind and finds nothing tells its position after this many turns, or after this long.
	emptyTurns, emptyTime = 16, 2 * time.Second
	// A feed that has caught up and finds nothing pauses this long for each feed that waits, so that
	// together they look at a bounded rate. But it pauses for no more than a quarter of what it has waited.
	pausePerFeed = 200 * time.Microsecond
	// A share that waits for events lets itself fall this far behind for each other share of its feed, up to longestSharePause. A page
	// has a fixed cost, and all the shares together then ask for as many pages as a few would.
	pausePerShare, longestSharePause = 3 * time.Millisecond, 250 * time.Millisecond
)

// Feed sends a page of the feed. A push goes on with early pages until the feed has caught up.
func (a Call) Feed(id uint64, req *pb.FeedRequest) error {
	for {
		last, err := a.sendFeedPage(id, proto.CloneOf(req))
		if a.isEarly = true; err != nil || last.GetCaughtUp() || !a.awaitRoom() {
			return err
		}
		req.Position, req.FromNow, req.WaitMs = last.GetPosition(), false, 0
	}
}

func (a Call) sendFeedPage(id uint64, req *pb.FeedRequest) (*pb.FeedResponse, error) {
	if err := checkFeedSubject(req); err != nil {
		return nil, err
	}
	if n := len(req.GetPrefix()); n > wire.MaxNameBytes+1 { // the server remembers what it learns of each prefix
		return nil, pb.Errorf(pb.Code_CODE_INVALID, "a feed's prefix of %d bytes is longer than any shard's name", n)
	}
	// An early page gets its barrier when it is confirmed, and never counts as caught up. This server has seen the feed's last page.
	stale := a.push.Began() || a.isEarly && a.continues && a.server.KeepingUp()
	if err := a.freshen(stale); err != nil {
		return nil, err
	}
	given := req.GetPrefix()
	group, authorize, err := a.joinGroup(req)
	if err != nil {
		return nil, err
	}
	a.ofGroup = req.GetGroup()
	if req.GetPart() >= max(req.GetParts(), 1) {
		return nil, pb.Errorf(pb.Code_CODE_INVALID, "the feed has no part %d of %d: parts count from 0", req.GetPart(), req.GetParts())
	}
	pollContext, cancel := a.pollContext(req.GetWaitMs())
	defer cancel()
	a.feeds.Add(1)
	defer a.feeds.Add(-1)
	if at := new(position); req.GetParts() > 1 && req.GetWaitMs() > 0 && at.read(req.GetPosition()) == nil {
		lag := time.Duration(max(a.serviceMilli()-at.oldestMilli(), 0)) * time.Millisecond
		if pause := min(time.Duration(req.GetParts()-1)*pausePerShare, longestSharePause) - lag; pause > 0 {
			_ = clock.Sleep(pollContext, a.cfg.Clock, pause)
		}
	}
	for began, behind, first, pin := a.cfg.Clock.Now(), 0, true, false; ; first = false {
		grew := a.grew.Wait()
		f := &feedPage{Call: a, group: group, pin: pin, current: !stale, inherited: group == nil && req.GetPrefix() != given}
		if err := f.begin(req); errors.Is(err, errOvertaken) {
			continue
		} else if err != nil {
			return nil, err
		}
		admitted := a.admittedTo(f.sources)
		f.pageBytes, admitted.class = admitted.feedPageBytes(), turns.OfFeed(f.lag())
		var rest *pb.FeedResponse
		sent, err := admitted.sendPage(id, responseFeed, func(ctx context.Context, p *page) (ready bool, err error) {
			if rest, err = f.fill(ctx, p); err != nil {
				return false, err
			}
			outdated := first && wake.Fired(grew) // by the wait for its turn
			over := behind == emptyTurns || behind > 0 && a.cfg.Clock.Now().Sub(began) >= emptyTime && !rest.GetCaughtUp() ||
				rest.GetCaughtUp() && !outdated && (req.GetWaitMs() == 0 || pollContext.Err() != nil)
			if len(p.body) == 0 && len(f.missed)+len(f.skipped) == 0 && f.cut == nil && !over {
				return false, nil
			}
			if a.packed && len(p.body) > 0 {
				p.setHistories(f.histories)
				if p.packHeads(f.events, a.cfg.ID); a.isEarly && !f.careful { // a client joins early pages, and a careful one must stay small
					p.setEarlyID(a.rememberEarly(&earlyPage{mark: f.log.MarkAt(f.index), streams: f.firsts, authorize: unchanged(group, authorize)}))
				}
			}
			p.body, p.more = wire.AppendMessage(p.body, rest), a.packed && !rest.GetCaughtUp()
			return true, authorize() // the key may have been revoked during the wait
		})
		if sent || err != nil {
			return rest, err
		}
		if req.Position, pin = rest.GetPosition(), f.pin; !rest.GetCaughtUp() {
			behind++
			continue
		}
		if pause := min(time.Duration(a.feeds.Load()-1)*pausePerFeed, a.cfg.Clock.Now().Sub(began)/4); pause > 0 {
			_ = clock.Sleep(pollContext, a.cfg.Clock, pause)
		}
		select {
		case <-grew:
		case <-pollContext.Done():
		}
	}
}

// feedPageBytes returns the size of the call's pages. Only other nodes leave payloads behind, and the server's own works in its turn.
func (a Call) feedPageBytes() int {
	switch {
	case !a.packed || a.pageBytes != PageBytes:
		return a.pageBytes
	case a.refs && a.admitting != nil:
		return refsPageBytes
	}
	return packedPageBytes
}
