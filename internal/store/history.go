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
	typeFile                         // term u64 (see termToOffer), and the file's name; chunks follow
	typeChunk                        // bytes of the file; an empty one ends it
	typeNone                         // text: why not
	typeFind                         // a run's name: look for its object in the archive
	typeFound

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
	if err != nil {
		return
	}
	if t == typeFind {
		s.serveFind(conn, string(body))
	} else if after, _, err := wire.SplitID(body); err == nil && t == typeWant {
		s.serveRun(conn, after, progress)
	}
}

func refuse(conn net.Conn, why error) {
	_, _ = conn.Write(wire.AppendFrame(nil, typeNone, []byte(why.Error())))
}

func (s *Store) serveRun(conn net.Conn, after uint64, progress func()) {
	var r catalog.Run
	var h *catalog.Handle
	var term uint64
	err := s.attempt(s.ctx, func() (err error) {
		var ok bool
		if r, ok = s.catalog.Runs().Next(after); !ok {
			return errMissing(after + 1)
		}
		if term, err = s.termToOffer(r); err == nil {
			h, err = s.catalog.Hold(r)
		}
		return err
	})
	if err != nil {
		refuse(conn, err)
		return
	}
	defer h.Release()
	_, err = conn.Write(wire.AppendFrame(nil, typeFile, append(wire.AppendID(nil, term), r.File()...)))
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

// reply is a peer's first frame, and the connection that the rest comes on. Call done.
type reply struct {
	body           []byte
	frames         *wire.Reader
	progress, done func()
}

// request sends a peer one frame. A refusal is an error.
func (s *Store) request(ctx context.Context, peer *pb.Member, t wire.Type, body []byte) (r reply, _ error) {
	dialing, cancel := clock.WithTimeout(ctx, s.cfg.Clock, 2*time.Second)
	defer cancel()
	conn, err := s.cfg.Net.Dial(dialing, peer, transport.History)
	if err != nil {
		return r, err
	}
	r.frames = wire.NewReader(conn)
	r.progress, r.done = s.guard(ctx, conn)
	if _, err = conn.Write(wire.AppendFrame(nil, t, body)); err == nil {
		t, r.body, err = r.frames.Next()
	}
	if err == nil && t == typeNone {
		err = errors.New(string(r.body))
	}
	if err != nil {
		r.done()
	}
	return r, err
}

// offer is a peer's run, whose chunks follow the reply.
type offer struct {
	reply
	run  catalog.Run
	term uint64
}

// ask requests the run that goes on after a log index.
func (s *Store) ask(ctx context.Context, peer *pb.Member, after uint64) (o offer, err error) {
	if o.reply, err = s.request(ctx, peer, typeWant, wire.AppendID(nil, after)); err != nil {
		return o, err
	}
	term, name, err := wire.SplitID(o.body)
	r, ok := catalog.ParseFile(string(name))
	if err != nil || !ok || r.After > after || r.Through <= after {
		err = fmt.Errorf("%w: it offered %q", wire.ErrGarbled, name)
	} else {
		o.run, o.term, err = r, term, s.checkTerm(term)
	}
	if err != nil {
		o.done()
	}
	return o, err
}

// askAny returns what the first peer that has a run after a log index says of it.
func (s *Store) askAny(ctx context.Context, peers []*pb.Member, after uint64) (_ catalog.Run, term uint64, _ error) {
	o, err := fromAny(ctx, peers, func(peer *pb.Member) (offer, error) { return s.ask(ctx, peer, after) })
	if err == nil {
		o.done()
	}
	return o.run, o.term, err
}

// download copies a run from a peer, and checks all of it.
func (s *Store) download(ctx context.Context, peer *pb.Member, o order) (*catalog.Draft, error) {
	offered, err := s.ask(ctx, peer, o.after)
	if err != nil {
		return nil, err
	}
	defer offered.done()
	r := offered.run
	if o.check != nil {
		if err := o.check(r); err != nil {
			return nil, err
		}
	}
	draft, err := s.catalog.Draft(func(dst io.Writer) (catalog.Run, error) {
		for size := int64(0); ; offered.progress() {
			t, chunk, err := offered.frames.Next()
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
	if err = draft.Verify(ctx); err == nil {
		err = s.accept(r, offered.term)
	}
	if err != nil {
		draft.Discard()
		return nil, err
	}
	return draft, nil
}

// downloadAny is download from the first peer that has a sound copy.
func (s *Store) downloadAny(ctx context.Context, peers []*pb.Member, after uint64) (*catalog.Draft, error) {
	return fromAny(ctx, peers, func(peer *pb.Member) (*catalog.Draft, error) { return s.download(ctx, peer, order{after: after}) })
}

func fromAny[T any](ctx context.Context, peers []*pb.Member, get func(*pb.Member) (T, error)) (none T, _ error) {
	why := "it has no peers"
	for i, peer := range peers {
		got, err := get(peer)
		if err == nil {
			return got, nil
		}
		if ctx.Err() != nil {
			return none, ctx.Err()
		}
		if reason := fmt.Sprintf("server %d: %v", peer.GetId(), err); i == 0 {
			why = reason
		} else {
			why += "; " + reason
		}
	}
	return none, fmt.Errorf("no peer gave a copy (%s)", why)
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
	return s.fetching(ctx, func() error {
		if err := s.askAboutRuns(ctx, peers, through); err != nil {
			return err
		}
		return s.fillHoles(ctx, peers, through)
	})
}

// fetching runs one filler of holes at a time, or they would copy the same runs.
func (s *Store) fetching(ctx context.Context, fill func() error) error {
	if err := s.repairs.fetching.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.repairs.fetching.Release(1)
	return fill()
}

// fillHoles goes on past a hole that it cannot fill, and returns the first such failure.
func (s *Store) fillHoles(ctx context.Context, peers []*pb.Member, through uint64) (failure error) {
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
