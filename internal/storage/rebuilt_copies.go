package storage

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/net/blob"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
	"github.com/driftproof/driftproof/internal/storage/window"
)

// A rebuilt bundle may lack events, whose stand-in is in a later bundle of its window. Another node's copy of that later one may have no
// stand-in. So a node stores a rebuilt bundle only after the later stand-ins of whoever made it, and replaces none of them.
// See journal/bugs/feed-passes-a-lost-trim.md.

// wholeLog is the share of set.copies that keeps every other copy out.
const wholeLog = math.MaxInt64

// keepOriginal hands a bundle from a peer to the log, unless a rebuilt one has come first. It returns the one that counts.
func (s *set) keepOriginal(ctx context.Context, v *pb.Verdict, body []byte, stored func(error)) ([]byte, error) {
	if err := s.copies.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	done := func(err error) {
		s.copies.Release(1)
		stored(err)
	}
	if rebuilt, err := s.loadLocal(v, new([]byte)); err == nil && wire.BundleSum(rebuilt) != v.GetSum() {
		done(nil)
		return rebuilt, nil
	}
	s.log.Append(nameOf(v), v.GetSum(), body, done)
	return body, nil
}

// copyRebuilt copies a rebuilt bundle from a peer, with the later ones of its window.
func (s *set) copyRebuilt(ctx context.Context, v *pb.Verdict, stored func(error)) ([]byte, error) {
	return blob.FromAny(ctx, s.watcher.peersUpFirst(), func(peer *pb.Member) ([]byte, error) {
		body, err := s.downloadBundle(ctx, peer, rebuiltName(v), bundlelog.AnySum)
		if err != nil {
			return nil, err
		} else if err := s.copies.Acquire(ctx, wholeLog); err != nil {
			return nil, err
		}
		defer s.copies.Release(wholeLog)
		if own, err := s.loadLocal(v, new([]byte)); err == nil {
			stored(nil)
			return own, nil
		} else if err := s.copyLater(ctx, peer, v); err != nil {
			return nil, err
		}
		stored(s.storeRebuiltBody(v, body))
		s.noteRebuilt(v)
		return body, nil
	})
}

// copyLater copies the bundles that a peer has rebuilt after a verdict, the last first. It fails if a stand-in would be left out.
func (s *set) copyLater(ctx context.Context, peer *pb.Member, after *pb.Verdict) error {
	l := s.layout.Load()
	_, w := l.verdict(after.GetIndex())
	if w == nil || w == l.windows[len(l.windows)-1] && !l.chain.Current {
		return errors.New("this node may not know all of the window yet")
	}
	for _, v := range slices.Backward(w.Verdicts(after.GetIndex(), math.MaxUint64)) {
		if len(v.GetName()) == 0 {
			continue
		}
		body, err := s.downloadBundle(ctx, peer, rebuiltName(v), bundlelog.AnySum)
		if err != nil && strings.HasSuffix(err.Error(), bundlelog.ErrMissing.Error()) { // a peer's error keeps only its words
			continue
		} else if err != nil {
			return err
		}
		own, err := s.loadLocal(v, new([]byte))
		if err != nil {
			err = s.storeRebuiltBody(v, body)
		} else if !slices.Equal(own, body) {
			err = errors.New("this node has another copy")
		}
		if err != nil && len(standInsOf(v, func(*pb.Verdict, *[]byte) ([]byte, error) { return body, nil })) > 0 {
			return fmt.Errorf("node %d marks lost events in the bundle of log entry %d: %w", peer.GetId(), v.GetIndex(), err)
		}
	}
	return nil
}

// standInsOf returns a bundle's stand-ins for events that lost entries trimmed.
func standInsOf(v *pb.Verdict, load window.Loader) (found []streamEvent) {
	var u window.Unpacked
	if u.Unpack(v, load) == nil {
		_ = u.Events(func(wire.ShardID) bool { return true }, func(id wire.ShardID, e Event) bool { // whoever reads it meets the failure
			if _, ok := lostTrimAfter(e); ok {
				found = append(found, streamEvent{id, e})
			}
			return true
		})
	}
	return found
}

// storeAllRebuilt stores the bundles that the node still lacks, the last first.
func (j job) storeAllRebuilt(bundles rebuiltBundles) error {
	if len(bundles) == 0 {
		return nil
	} else if err := j.copies.Acquire(j.ctx, wholeLog); err != nil {
		return err
	}
	defer j.copies.Release(wholeLog)
	for _, index := range slices.Backward(slices.Sorted(maps.Keys(bundles))) {
		b := bundles[index]
		if written, synced := j.inLog(b.Verdict); !written {
			if err := j.storeRebuilt(b.Verdict, b.build()); err != nil {
				return err
			}
		} else if !synced || len(b.standIns) > 0 {
			return fmt.Errorf("a peer's copy of the bundle of log entry %d came while this node made it again", index)
		}
	}
	return nil
}

func (s *set) storeRebuiltBody(v *pb.Verdict, body []byte) error {
	stored := make(chan error, 1)
	s.log.Append(rebuiltName(v), wire.BundleSum(body), body, func(err error) { stored <- err })
	return <-stored
}
