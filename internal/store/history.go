package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/store/catalog"
	"github.com/driftproof/driftproof/internal/transport"
	"github.com/driftproof/driftproof/internal/wire"
)

// The History service copies one file on each connection. Of an archived run that is only the index.
const (
	typeWant  = wire.TypePeer + iota // log index u64: send the run that goes on after it
	typeFile                         // the file's name; chunks follow
	typeChunk                        // bytes of the file; an empty one ends it
	typeNone                         // text: why not

	chunkBytes = 256 << 10
	// Either side gives up after this long with no progress.
	historyPatience = 10 * time.Second
)

// guard closes conn when ctx ends, or when progress has not been called for a while.
func (s *Store) guard(ctx context.Context, conn net.Conn) (progress, done func()) {
	hangUp := func() { _ = conn.Close() }
	timer, stop := s.cfg.Clock.AfterFunc(historyPatience, hangUp), context.AfterFunc(ctx, hangUp)
	return func() { timer.Reset(historyPatience) }, func() {
		timer.Stop()
		stop()
		hangUp()
	}
}

func (s *Store) serveHistory(conn net.Conn, _ uint64) {
	progress, done := s.guard(s.ctx, conn)
	defer done()
	t, body, err := wire.NewReader(conn).Next()
	if err != nil || t != typeWant {
		return
	}
	after, _, err := wire.SplitID(body)
	if err != nil {
		return
	}
	var r catalog.Run
	var h *catalog.Handle
	err = s.attempt(s.ctx, func() (err error) {
		var ok bool
		if r, ok = s.catalog.Runs().Next(after); !ok {
			return errMissing(after + 1)
		}
		h, err = s.catalog.Hold(r)
		return err
	})
	if err != nil {
		_, _ = conn.Write(wire.AppendFrame(nil, typeNone, []byte(err.Error())))
		return
	}
	defer h.Release()
	_, err = conn.Write(wire.AppendFrame(nil, typeFile, []byte(r.File())))
	frame := append(wire.BeginFrame(nil, typeChunk), make([]byte, chunkBytes)...)
	for offset, n := int64(0), 1; err == nil && n > 0; offset += int64(n) {
		if n, err = h.File.ReadAt(frame[wire.FrameHeader:], offset); err == nil || errors.Is(err, io.EOF) {
			wire.EndFrame(frame[:wire.FrameHeader+n])
			_, err = conn.Write(frame[:wire.FrameHeader+n])
			progress()
		}
	}
}

// order asks for the run that goes on after a log index.
type order struct {
	after uint64
	pause time.Duration           // after each chunk
	check func(catalog.Run) error // if set, it may turn down the run before it is copied
}

// download copies a run from a peer, and checks all of it.
func (s *Store) download(ctx context.Context, peer *pb.Member, o order) (*catalog.Draft, error) {
	dialing, cancel := clock.WithTimeout(ctx, s.cfg.Clock, 2*time.Second)
	defer cancel()
	conn, err := s.cfg.Net.Dial(dialing, peer, transport.History)
	if err != nil {
		return nil, err
	}
	progress, done := s.guard(ctx, conn)
	defer done()
	if _, err := conn.Write(wire.AppendFrame(nil, typeWant, wire.AppendID(nil, o.after))); err != nil {
		return nil, err
	}
	frames := wire.NewReader(conn)
	t, body, err := frames.Next()
	if err != nil {
		return nil, err
	}
	r, ok := catalog.ParseFile(string(body))
	if t != typeFile || !ok || r.After > o.after || r.Through <= o.after {
		return nil, errors.New(string(body))
	}
	if o.check != nil {
		if err := o.check(r); err != nil {
			return nil, err
		}
	}
	draft, err := s.catalog.Draft(func(dst io.Writer) (catalog.Run, error) {
		for size := int64(0); ; progress() {
			t, chunk, err := frames.Next()
			if size += int64(len(chunk)); err == nil && (t != typeChunk || size > r.Bytes) {
				err = fmt.Errorf("%w: it sent more than the run", wire.ErrGarbled)
			}
			if err == nil {
				_, err = dst.Write(chunk)
			}
			if err == nil && o.pause > 0 {
				err = clock.Sleep(ctx, s.cfg.Clock, o.pause)
			}
			if err != nil || len(chunk) == 0 {
				return r, err
			}
		}
	})
	if err != nil {
		return nil, err
	}
	if err := draft.Verify(ctx); err != nil {
		draft.Discard()
		return nil, err
	}
	return draft, nil
}

// downloadAny is download from the first peer that has a sound copy.
func (s *Store) downloadAny(ctx context.Context, peers []*pb.Member, after uint64) (*catalog.Draft, error) {
	why := "it has no peers"
	for i, peer := range peers {
		draft, err := s.download(ctx, peer, order{after: after})
		if err == nil {
			return draft, nil
		}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if reason := fmt.Sprintf("server %d: %v", peer.GetId(), err); i == 0 {
			why = reason
		} else {
			why += "; " + reason
		}
	}
	return nil, fmt.Errorf("no peer gave a copy (%s)", why)
}

// Fetch copies what this server lacks of the history through a log index. It asks from first, and
// then the other peers.
func (s *Store) Fetch(ctx context.Context, from *pb.Member, through uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	peers := []*pb.Member{from}
	for _, p := range s.cfg.Peers() {
		if p.GetId() != from.GetId() {
			peers = append(peers, p)
		}
	}
	return s.fillHoles(ctx, peers, through)
}

// fillHoles goes on past a hole that it cannot fill, and returns the first such failure.
func (s *Store) fillHoles(ctx context.Context, peers []*pb.Member, through uint64) (failure error) {
	if err := s.repairs.fetching.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.repairs.fetching.Release(1)
	for at := uint64(catalog.Origin); ; {
		runs := s.catalog.Runs()
		if at = runs.Reach(at); at >= through {
			return failure
		}
		draft, err := s.downloadAny(ctx, peers, at)
		if err == nil {
			err = s.install(draft)
		}
		if err == nil {
			continue
		}
		if failure == nil {
			failure = fmt.Errorf("%w, and %w", errMissing(at+1), err)
		}
		later := runs.From(at)
		if len(later) == 0 || ctx.Err() != nil {
			return failure
		}
		at = later[0].Through
	}
}
