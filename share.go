package driftproof

import (
	"context"
	"fmt"
	"iter"
	"reflect"
	"sync"

	"github.com/driftproof/driftproof/internal/client/holder"
	"github.com/driftproof/driftproof/internal/pb"
)

// Consume is Work for a consumer group. It calls handler once for each share that the group grants.
func (c *Client) Consume(ctx context.Context, group string, handler func(*Share) error) error {
	if handler == nil {
		return c.Work(ctx, group, nil)
	}
	savedFrom := new(sync.Map)
	return c.work(ctx, group, (*holder.Session).JoinGroup, func(l *Lease) error { return handler(&Share{group, l, l.Cursor(), savedFrom}) })
}

// Share is one grant of a part of a consumer group's streams. A stream always belongs to the same share.
type Share struct {
	group string
	lease *Lease
	saved []byte
	// savedFrom has, by share, the position at which this consumer began the last read that saved one, as a string.
	savedFrom *sync.Map
}

// Name returns "<group>/<index>". Describe shows the share's holder and position under that name.
func (s *Share) Name() string { return s.lease.Shard() }

// Index returns the share's number in its group, from 0.
func (s *Share) Index() int { return s.lease.Index() }

// Token returns the fencing token. Give it to any store that must refuse an earlier holder of the share.
func (s *Share) Token() Token { return s.lease.Token() }

// Held is as for a Lease.
func (s *Share) Held() bool { return s.lease.Held() }

// Draining is as for a Lease.
func (s *Share) Draining() context.Context { return s.lease.Draining() }

// PageOptions says how a share is read.
type PageOptions struct {
	// MaxEvents, unless it is 0, bounds a page. By default the service starts with one event, and then sizes each page
	// so that the loop's body takes about a third of the lease. Set it if the body is slow however few events it has.
	// Pages then grow from one event to MaxEvents, however long they take.
	MaxEvents int
	// SkipTrimmed is as for a feed.
	SkipTrimmed bool
	// Durable is for a consumer that keeps several pages in memory before it stores them. It is given each position that would be saved, and
	// returns the latest one whose events are all stored, or nil to save none. A retention rule that waits for the group then keeps the others.
	Durable func(reached []byte) []byte
	// Position takes a []byte, and makes Pages act as PagesFrom. Its type tells a nil slice, which an empty database
	// gives and which means the beginning, from no position at all.
	//
	// Deprecated: Use PagesFrom, whose argument the compiler checks.
	Position any
}

// Pages yields the share's events, page by page, from the group's saved position until Draining ends. When the loop's
// body has finished with a page, the page's position is saved under the token. If the body breaks or returns, it is not.
// So the next holder begins with the one page that was in hand, at the earliest. No page begins unless the share is held.
// A page has no events only if it lists missed ones, or brings the news that the share has caught up.
// An error is the last thing yielded.
func (s *Share) Pages(o PageOptions) iter.Seq2[FeedPage, error] {
	return iterate(func(yield func(FeedPage) bool) error {
		if o.Position == nil {
			return s.pages(s.saved, false, o, yield)
		}
		own := reflect.ValueOf(o.Position) // it may have a named type, such as sql.RawBytes
		if !own.Type().AssignableTo(reflect.TypeFor[[]byte]()) {
			return invalid(fmt.Errorf("a position is a []byte, and not a %T", o.Position))
		}
		return s.pages(own.Bytes(), true, o, yield)
	})
}

// PagesFrom is Pages for a consumer that stores each page's position in one transaction with the page's effects.
// It goes on from that position, whatever the group has saved. An empty or nil position means the group's beginning.
func (s *Share) PagesFrom(position []byte, o PageOptions) iter.Seq2[FeedPage, error] {
	return iterate(func(yield func(FeedPage) bool) error { return s.pages(position, true, o, yield) })
}

func (s *Share) pages(from []byte, own bool, o PageOptions, yield func(FeedPage) bool) error {
	if err := checkPageBound(o.MaxEvents); err != nil {
		return err
	}
	draining := s.Draining()
	r := &pb.FeedRequest{Group: s.group, Part: uint32(s.Index()), Position: from, Limit: uint32(o.MaxEvents)}
	caughtUp := false // as the caller was last told
	// Each grant goes back to a position of the consumer's own, so to pass empty pages from there is no progress.
	// They are saved once, though, if the group's position is another, since a peek begins at that, and again after a seek.
	start := string(from)
	last, _ := s.savedFrom.Load(s.Index())
	progressed := !own || mustBringUp(s.saved, start, last == start)
	var unsaved error
	save := func(position []byte) error {
		if !progressed {
			return nil
		} else if o.Durable != nil {
			if position = o.Durable(position); len(position) == 0 {
				return nil
			}
		}
		if _, unsaved = s.lease.Append(position); unsaved == nil {
			s.saved = position
			s.savedFrom.Store(s.Index(), start)
		}
		return unsaved
	}
	session := s.lease.session
	for page, err := range session.client.feed(draining, r, true, o.SkipTrimmed, min(quickPage, session.lease/quickPagesPerLease), save) {
		if unsaved != nil {
			return fmt.Errorf("saving the position: %w", unsaved)
		} else if !s.awaitHeld() {
			return nil
		} else if err != nil {
			return err
		}
		if len(page.Events)+len(page.Missed) > 0 || page.CaughtUp && !caughtUp {
			if caughtUp, progressed = page.CaughtUp, true; !yield(page) {
				return nil
			}
		}
	}
	return nil
}

// seekTag begins the position that a seek stores.
const seekTag = 0xff

// mustBringUp reports whether a consumer saves empty pages from a position of its own. Another consumer's save is no reason to do so again,
// or a failing share would show progress at each move.
func mustBringUp(saved []byte, start string, didBefore bool) bool {
	return start != string(saved) && (!didBefore || len(saved) > 0 && saved[0] == seekTag)
}

// awaitHeld waits out a suspension, during which another consumer may have the share. It returns false once Draining has ended.
func (s *Share) awaitHeld() bool {
	for draining := s.Draining(); draining.Err() == nil; {
		state, changed := s.lease.State()
		if state == Held {
			return true
		}
		select {
		case <-changed:
		case <-draining.Done():
		}
	}
	return false
}
