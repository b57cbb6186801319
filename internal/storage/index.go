package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/net/blob"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
	"github.com/driftproof/driftproof/internal/storage/rebuilt"
	"github.com/driftproof/driftproof/internal/storage/window"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/turns"
)

const (
	// A verdict may overtake its bundle, which needed only a majority. The bundle gets this long to come from its door.
	doorGrace = 20 * time.Millisecond
	// The missing bundles of so many verdicts are asked for in one call. Of those that do not come, fetchAhead are fetched at once.
	askAhead   = 4096
	fetchAhead = 8
	fetchRetry = 100 * time.Millisecond
)

func nameOf(v *pb.Verdict) wire.BundleName {
	name, _, _ := wire.ParseBundleName(v.GetName()) // a garbled one is found nowhere
	return name
}

// inLog reports whether a verdict needs no bundle from elsewhere, and whether all that it needs is synced.
func (s *set) inLog(v *pb.Verdict) (written, synced bool) {
	if len(v.GetName()) == 0 {
		return true, true
	}
	if index := nameOf(v).Logged(); index != 0 && s.cfg.RaftLog != nil && s.cfg.RaftLog.HasEntry(index) {
		return true, true
	}
	if written, synced = s.log.Has(nameOf(v), v.GetSum()); written {
		return true, synced
	}
	return s.log.Has(rebuilt.Name(v), bundlelog.AnySum)
}

func (s *set) loadLocal(v *pb.Verdict, buf *[]byte) (_ []byte, err error) {
	if len(v.GetName()) == 0 {
		return v.GetBody(), nil
	}
	body, err := s.bundle(nameOf(v), v.GetSum(), buf)
	if errors.Is(err, bundlelog.ErrMissing) {
		if body, err = s.bundle(rebuilt.Name(v), bundlelog.AnySum, buf); err == nil {
			s.noteRebuilt(v)
		}
	}
	return body, err
}

// noteRebuilt follows each load of a rebuilt bundle. The indexer's comes before any reader sees the verdict.
func (s *set) noteRebuilt(v *pb.Verdict) {
	if _, w := s.layout.Load().verdict(v.GetIndex()); w != nil {
		w.rebuilt.Store(true)
	}
}

// bundle reads a bundle from this node's disk. One that came in the Raft log is in the bundle log only if it had to be fetched.
func (s *set) bundle(name wire.BundleName, sum uint64, buf *[]byte) (_ []byte, err error) {
	if index := name.Logged(); index != 0 && s.cfg.RaftLog != nil && s.cfg.RaftLog.HasEntry(index) {
		*buf, err = s.cfg.RaftLog.ReadEntry(index, *buf)
		if e, _ := wire.ParseEntry(*buf); err == nil && wire.BundleSum(e.Body) == sum {
			return e.Body, nil
		}
		s.damaged.Store(true)
	}
	*buf, err = s.log.Get(name, sum, *buf)
	return *buf, err
}

// loader loads bundles from the log, or else from a peer, so a full or stalled disk stops no read.
func (s *set) loader(ctx context.Context) window.Loader {
	return func(v *pb.Verdict, buf *[]byte) (body []byte, err error) {
		if body, err = s.loadLocal(v, buf); err == nil {
			return body, nil
		}
		if errors.Is(err, bundlelog.ErrDamaged) {
			s.damaged.Store(true)
		}
		failed := turns.Aside(ctx, func() (err error) {
			body, err = s.fetchBundle(ctx, v, func(error) {})
			return err
		})
		if failed != nil {
			return nil, fmt.Errorf("%w, and %w", err, failed)
		}
		return body, nil
	}
}

// fetchBundle copies a bundle from a peer, and hands it to the log, which calls stored.
func (s *set) fetchBundle(ctx context.Context, v *pb.Verdict, stored func(error)) ([]byte, error) {
	return s.fetchBundleFrom(ctx, s.watcher.peersUpFirst(), v, stored)
}

func (s *set) fetchBundleFrom(ctx context.Context, peers []*pb.Member, v *pb.Verdict, stored func(error)) ([]byte, error) {
	download := func(name wire.BundleName, sum uint64) ([]byte, error) {
		return blob.FromAny(ctx, peers, func(peer *pb.Member) ([]byte, error) { return s.downloadBundle(ctx, peer, name, sum) })
	}
	name := nameOf(v)
	body, err := download(name, v.GetSum())
	if err != nil {
		var failed error
		name = rebuilt.Name(v)
		if body, failed = download(name, bundlelog.AnySum); failed != nil {
			return nil, err
		}
		s.noteRebuilt(v)
	}
	return s.keepFetched(v, name, body, stored), nil
}

// keepFetched hands a peer's copy of a bundle to the log, and returns the copy to use.
func (s *set) keepFetched(v *pb.Verdict, name wire.BundleName, body []byte, stored func(error)) []byte {
	// Rebuilt copies may differ, and the one that has been indexed must stay.
	if own, err := s.loadLocal(v, new([]byte)); err == nil && !bytes.Equal(own, body) {
		stored(nil)
		return own
	} else if left := s.leftToPeers.Load(); left != 0 && v.GetIndex() <= left { // it would take the room that the Raft log has given up
		stored(nil)
		return body
	}
	s.log.Append(name, wire.BundleSum(body), body, stored)
	return body
}

func (s *set) downloadBundle(ctx context.Context, peer *pb.Member, name wire.BundleName, sum uint64) ([]byte, error) {
	var body bytes.Buffer
	err := s.node.blobs.Fetch(ctx, peer, bundleBlob(s.id, name, sum), wire.MaxFrame, &body)
	if err == nil && sum != bundlelog.AnySum && wire.BundleSum(body.Bytes()) != sum {
		err = fmt.Errorf("node %d sent other bytes", peer.GetId())
	}
	return body.Bytes(), err
}

func (s *set) bundlesWritten() {
	if s.awaitsBundle.Load() {
		s.toIndex.Ring()
	}
}

// indexer is the state of the goroutine that indexes verdicts in order.
type indexer struct {
	*set
	bundle wire.Bundle
	buf    []byte
	// Bundles of verdicts through overdue have had their grace.
	overdue uint64
	fetched map[*pb.Verdict][]byte
}

func (s *set) indexAll() {
	x := indexer{set: s}
	for s.toIndex.Wait(s.ctx) {
		for x.step() && s.ctx.Err() == nil {
			continue
		}
	}
}

// step works on the oldest window that has unindexed verdicts, and reports whether there was one.
func (x *indexer) step() bool {
	l := x.layout.Load()
	if len(l.windows) > 0 {
		x.raise(l.windows[0], l.windows[0].After)
	}
	for i, w := range l.windows {
		verdicts := w.Unindexed()
		if len(verdicts) == 0 {
			continue
		}
		last := verdicts[len(verdicts)-1].GetIndex()
		// A window that was left to a run is needed after all if that run turns out to be wrong.
		if w.passed.Load() && (last <= l.chain.Sealed || l.inRuns(w)) {
			continue
		}
		missing := func(v *pb.Verdict) bool {
			written, _ := x.inLog(v)
			return !written
		}
		// A run is quicker to copy than its bundles are. At a start, it is there already.
		if cut := i < len(l.windows)-1; cut && (l.inRuns(w) && len(verdicts) > fetchAhead || (last <= l.chain.Sealed || l.inRuns(w)) && slices.ContainsFunc(verdicts, missing)) {
			w.passed.Store(true)
			x.raise(w, last)
			x.behindSince.Store(0)
		} else if err := x.problems.report(indexing, x.index(l, w, verdicts)); err != nil {
			x.pause(fetchRetry, func() bool { return x.layout.Load() != l })
		} else if !verdicts[len(verdicts)-1].GetCut() {
			return true
		} else if len(w.Unindexed()) == 0 {
			w.passed.Store(false)
		}
		x.toPlan.Ring()
		return true
	}
	x.behindSince.Store(0)
	_ = x.problems.report(indexing, nil)
	return false
}

// index goes on until the layout changes.
func (x *indexer) index(l *layout, w *heldWindow, verdicts []*pb.Verdict) error {
	for i, v := range verdicts {
		x.behindSince.Store(int64(x.cfg.Clock.Now()))
		if !window.HasBundle(v) {
			w.Index(nil, 0)
		} else if body, err := x.load(l, verdicts[i:]); err != nil {
			return fmt.Errorf("the bundle of log entry %d is missing, and %w", v.GetIndex(), err)
		} else if err := x.bundle.Parse(body); err != nil {
			return fmt.Errorf("the bundle of log entry %d: %w", v.GetIndex(), err)
		} else {
			w.Index(&x.bundle, len(body))
		}
		if x.raise(w, v.GetIndex()); x.layout.Load() != l {
			break
		}
	}
	x.behindSince.Store(0)
	return nil
}

// raise shows reads more, unless the ledger has been taken afresh meanwhile.
func (x *indexer) raise(w *heldWindow, index uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if index > x.visible.index.Load() && slices.Contains(x.windows, w) {
		x.visible.set(index)
	}
}

// load returns the first verdict's bundle. If that has to come from a peer, so do the next missing ones.
func (x *indexer) load(l *layout, verdicts []*pb.Verdict) ([]byte, error) {
	v := verdicts[0]
	if body, ok := x.fetched[v]; ok {
		delete(x.fetched, v)
		return body, nil
	}
	arrived := func() bool {
		written, _ := x.inLog(v)
		return written
	}
	if !arrived() && v.GetIndex() > x.overdue {
		if x.pause(doorGrace, arrived); !arrived() {
			x.overdue = l.windows[len(l.windows)-1].Header().Through
		}
	}
	if body, err := x.loadLocal(v, &x.buf); err == nil {
		return body, nil
	}
	var missing []*pb.Verdict
	for _, next := range verdicts[:min(len(verdicts), askAhead)] {
		if written, _ := x.inLog(next); next == v || !written && next.GetIndex() <= x.overdue {
			missing = append(missing, next)
		}
	}
	x.fetched = x.fetchMany(missing)
	if body := x.fetched[v]; body != nil {
		delete(x.fetched, v)
		return body, nil
	}
	missing = slices.DeleteFunc(missing, func(next *pb.Verdict) bool { return x.fetched[next] != nil })
	missing = missing[:min(len(missing), 4*fetchAhead)]
	bodies, failures := make([][]byte, len(missing)), make([]error, len(missing))
	var group errgroup.Group
	group.SetLimit(fetchAhead)
	for i := range missing {
		group.Go(func() error {
			bodies[i], failures[i] = x.fetchBundle(x.ctx, missing[i], func(error) {})
			return nil
		})
	}
	_ = group.Wait()
	for i := 1; i < len(missing); i++ {
		if failures[i] == nil {
			x.fetched[missing[i]] = bodies[i]
		}
	}
	return bodies[0], failures[0]
}

// fetchMany copies from the best peer those bundles that it gives in one call, and hands them to the log.
func (x *indexer) fetchMany(verdicts []*pb.Verdict) map[*pb.Verdict][]byte {
	fetched := map[*pb.Verdict][]byte{}
	peers, up := x.watcher.peersInOrder()
	if up == 0 || len(verdicts) <= fetchAhead {
		return fetched
	}
	names := make([]string, len(verdicts))
	for i, v := range verdicts {
		names[i] = bundleBlob(x.id, nameOf(v), v.GetSum())
	}
	for i, body := range x.node.blobs.FetchSmall(x.ctx, peers[0], names) {
		if v := verdicts[i]; body != nil && wire.BundleSum(body) == v.GetSum() {
			fetched[v] = x.keepFetched(v, nameOf(v), body, func(error) {})
		}
	}
	return fetched
}

// pause waits for at most d, until done says so.
func (x *indexer) pause(d time.Duration, done func() bool) {
	ctx, cancel := clock.WithTimeout(x.ctx, x.cfg.Clock, d)
	defer cancel()
	x.awaitsBundle.Store(true)
	defer x.awaitsBundle.Store(false)
	for !done() && x.toIndex.Wait(ctx) {
		continue
	}
}
