package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/priority"
	"github.com/driftproof/driftproof/internal/sys/turns"
)

// A call waits this long for the node to catch up, before it leaves the asker to try another. It gives up
// after a quarter of that with no progress.
const (
	readTimeout = 2 * time.Second
	copyTimeout = 16 * time.Second
	longTimeout = 2 * time.Minute
)

// local is a set's History in this process.
type local struct {
	node *Node
	id   wire.SetID
}

// await waits until reached says so. It is asked again whenever reads see more.
func (s *set) await(ctx context.Context, timeout time.Duration, reached func() bool) error {
	if reached() {
		return nil
	}
	waiting, cancel := clock.WithTimeout(ctx, s.cfg.Clock, timeout)
	defer cancel()
	stalled := s.cfg.Clock.AfterFunc(timeout/4, cancel)
	defer stalled.Stop()
	err := turns.Aside(ctx, func() error {
		for {
			moved, news := s.visible.moved.Wait(), s.news.Wait()
			if reached() {
				return nil
			}
			select {
			case <-moved:
				stalled.Reset(timeout / 4)
			case <-news:
			case <-s.ctx.Done():
				return errors.New("it is shutting down")
			case <-waiting.Done():
				return fmt.Errorf("it has not caught up%s", prefixed(": ", s.problems.first()))
			}
		}
	})
	if err == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	return unavailable(err)
}

func prefixed(prefix, text string) string {
	if text == "" {
		return ""
	}
	return prefix + text
}

// sees reports whether reads see a verdict, and of the same history as the asker's.
func (s *set) sees(at At) bool {
	l := s.layout.Load()
	return s.visible.index.Load() >= at.Index && l.has(at)
}

// has reports whether the ledger has a verdict, or lies past it.
func (l *layout) has(at At) bool {
	if len(l.windows) == 0 {
		return false
	}
	if first := l.windows[0]; at.Index <= first.After {
		return at.Index < first.After || at.Digest == first.AfterDigest
	}
	v, _ := l.verdict(at.Index)
	return v.GetDigest() == at.Digest
}

// sharesHistory fails if the node has left a verdict so far behind that it cannot tell whether it had the same one.
// Servers whose logs have lost their ends may ask before the node has been given their ledger.
func (h local) sharesHistory(at At) error {
	s, err := h.node.set(h.id)
	if err != nil {
		return err
	}
	l := s.layout.Load()
	if len(l.windows) == 0 || at.Index >= l.windows[0].After || at.Digest == 0 {
		return nil // the call itself compares the digests
	}
	r, inRun := l.runs.Next(at.Index - 1)
	if inRun && r.Through == at.Index && r.Digest == at.Digest || s.hasPassed(at) || inRun && s.partsMeetAt(r, at) {
		return nil
	}
	return unavailable(fmt.Errorf("the asking server is at log entry %d, far behind this node or in another history", at.Index))
}

// partsMeetAt reports whether two of the parts that were merged into a run met at a verdict.
func (s *set) partsMeetAt(r catalog.Run, at At) bool {
	h, err := s.catalog.Hold(r)
	if err != nil {
		return false
	}
	defer h.Release()
	return slices.ContainsFunc(h.Cuts(), func(c run.Cut) bool { return At{c.Index, c.Digest} == at })
}

// hasPassed reports whether a verdict is among the latest of the node's ledger.
func (s *set) hasPassed(at At) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	i, found := slices.BinarySearchFunc(s.passed, at, func(a, b At) int { return cmp.Compare(a.Index, b.Index) })
	return found && s.passed[i] == at
}

func (h local) reach(ctx context.Context, at At) (*set, error) {
	return h.reachWithin(ctx, at, readTimeout)
}

func (h local) reachWithin(ctx context.Context, at At, timeout time.Duration) (*set, error) {
	s, err := h.node.serving(h.id)
	if err != nil {
		return nil, err
	}
	if s.sees(at) {
		return s, nil
	}
	return s, s.await(ctx, timeout, func() bool { return s.sees(at) })
}

// reachToRead is reach for a call that the runs ahead of a borrowed ledger may answer too.
func (h local) reachToRead(ctx context.Context, at At) (s *set, serve serving, err error) {
	if s, err = h.node.serving(h.id); err != nil {
		return nil, nil, err
	}
	var ahead *layout
	err = s.await(ctx, readTimeout, func() bool {
		if l := s.layout.Load(); l.ahead != nil && at.Index <= l.chain.Known && l.has(at) {
			ahead = l.ahead
		}
		return ahead != nil || s.sees(at)
	})
	if ahead != nil {
		return s, ahead.serve, err
	}
	return s, s.serve, err
}

// long runs a call that may take a while in the background, and ends it if the set closes.
func (h local) long(ctx context.Context, at At, call func(context.Context, *set) error) error {
	s, err := h.reachWithin(ctx, at, longTimeout)
	if err != nil {
		return err
	}
	// A call that writes must be over before the set's files are closed.
	s.calls.RLock()
	defer s.calls.RUnlock()
	inner, cancel := context.WithCancel(priority.Background(ctx, s.upkeepIsLate))
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	if s.ctx.Err() == nil {
		err = call(inner, s)
	}
	if s.ctx.Err() != nil {
		return errClosed
	}
	return err
}

func (h local) Await(ctx context.Context, at At) error {
	if _, _, err := h.reachToRead(ctx, at); err != nil {
		return err
	}
	return h.sharesHistory(at)
}

func (h local) Read(ctx context.Context, at At, id wire.ShardID, from, end wire.Seq, lastAppend uint64, yield func(Event) bool) error {
	return h.Find(ctx, at, id, "", from, end, lastAppend, yield)
}

func (h local) Find(ctx context.Context, at At, id wire.ShardID, subject string, from, end wire.Seq, lastAppend uint64, yield func(Event) bool) error {
	s, serve, err := h.reachToRead(ctx, at)
	if err != nil {
		return err
	}
	r := streamRead{set: s, ctx: ctx, id: id, subject: subject, from: from, end: end, last: min(lastAppend, at.Index), yield: yield}
	if err := serve(ctx, r.read); err != nil {
		return err
	}
	return r.gone
}

func (h local) Ended(ctx context.Context, at At, id wire.ShardID, token wire.Token) (last Ended, _ error) {
	s, err := h.reach(ctx, at)
	if err == nil {
		err = s.serve(ctx, func(l *layout) (err error) {
			last, err = s.lastEnded(ctx, l, at.Index, id, token)
			return err
		})
	}
	return last, err
}

func (h local) Cursor(ctx context.Context, at At, index uint64, id wire.ShardID, from, end wire.Seq) ([]byte, bool, error) {
	s, err := h.reach(ctx, at)
	if err != nil {
		return nil, false, err
	}
	return s.cursor(ctx, index, id, from, end)
}

func (h local) Page(ctx context.Context, at At, q PageQuery, to PageSink) (*pb.FeedPlace, error) {
	s, err := h.reach(ctx, at)
	if err != nil {
		return nil, err
	}
	return s.page(ctx, at.Index, q, to)
}

func (h local) Expire(ctx context.Context, at At, rules Retention) error {
	return h.long(ctx, at, func(ctx context.Context, s *set) error {
		if err := h.sharesHistory(at); err != nil {
			return err
		}
		return orElsewhere(ctx, s.expire(ctx, at.Index, rules))
	})
}

func (h local) Digest(ctx context.Context, at At, of Checkpoint) (d Digest, _ error) {
	err := h.long(ctx, at, func(ctx context.Context, s *set) (err error) {
		// A node that has missed a seal trusts no run until it has copied the newest. If that takes long, the digest names the hole.
		_ = s.await(ctx, copyTimeout, func() bool {
			_, hole := s.layout.Load().sources(catalog.Origin, at.Index)
			return hole == nil
		})
		d, err = s.digestOf(ctx, of)
		return err
	})
	return d, err
}

func (h local) Export(ctx context.Context, after Tip, at At, first func(wire.ShardID) wire.Seq, add func(func(io.Writer) (run.Info, error)) error) error {
	return h.long(ctx, at, func(ctx context.Context, s *set) error { return s.export(ctx, after, at.Index, first, add) })
}

func (h local) Tidy(ctx context.Context, sealed At, job Job, trims Trims) error {
	return h.long(ctx, At{}, func(ctx context.Context, s *set) error { return s.tidy(ctx, sealed, job, trims) })
}

func (h local) Archive(ctx context.Context, lead bool) (change *pb.ArchiveChange, _ error) {
	err := h.long(ctx, At{}, func(ctx context.Context, s *set) (err error) {
		change, err = s.archiver.Round(priority.Background(ctx, s.archivingIsLate), lead)
		return err
	})
	return change, err
}
