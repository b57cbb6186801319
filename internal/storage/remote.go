package storage

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/net/rpc"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/remote"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/turns"
	"github.com/driftproof/driftproof/internal/varint"
)

// updateBacklog bytes of updates may wait for one node. It is far more than a whole ledger.
const updateBacklog = 256 << 20

// Remote is a storage node in another process.
type Remote struct {
	to     *pb.Member
	client rpc.Client
	claims *remote.Claims
	ctx    context.Context
	stop   context.CancelFunc

	// The connection for updates is made at the first one, since only the leader needs it.
	progress       remote.Progress
	offered, taken atomic.Uint64 // see LedgerProgress
	feeding        sync.Once
	done           sync.WaitGroup
	mu             sync.Mutex
	out            *wire.Outbox    // nil while there is no connection
	started        map[uint32]bool // the sets that have had a first update on it, and taken it
	carried        carriedNames
}

// Dial returns a node, which it connects to as needed.
func Dial(network *transport.Network, clk clock.Clock, to *pb.SetMember) *Remote {
	r := &Remote{to: remote.Peer(to), client: rpc.Client{Net: network, Clock: clk, Service: transport.Storage}, claims: remote.NewClaims(network, clk)}
	r.ctx, r.stop = context.WithCancel(context.Background())
	return r
}

// Close ends the connections.
func (r *Remote) Close() {
	r.stop()
	r.feeding.Do(func() {})
	r.done.Wait()
	r.client.Close()
	r.claims.Close()
}

// UpdateLedger implements Host. Updates are dropped while the node cannot be reached, and the first one after that is refused.
func (r *Remote) UpdateLedger(u *pb.LedgerUpdate) bool {
	r.feeding.Do(func() {
		r.done.Go(func() { remote.Redial(r.ctx, r.client.Net, r.client.Clock, r.to, transport.Ledger, r.feedOver) })
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.offered.Add(1); r.out == nil {
		return true
	}
	if !r.started[u.GetSet()] && (u.GetState() == nil || u.GetAfter() != u.GetState().GetSealed()) {
		return false
	}
	r.started[u.GetSet()] = true
	r.progress.Sent.Add(1)
	r.out.SendCall(typeUpdate, r.progress.Sent.Load(), r.carried.shorten(u))
	return true
}

// LedgerProgress returns two counts. One rises with each call of UpdateLedger, and the other while updates reach the node.
func (r *Remote) LedgerProgress() (offered, taken uint64) {
	return r.offered.Load(), r.taken.Load() + r.progress.Arriving.Load()
}

func (r *Remote) feedOver(conn net.Conn) {
	defer r.progress.CloseIfSilent(conn, r.client.Clock)()
	r.mu.Lock()
	r.out, r.started, r.carried = wire.NewOutbox(conn, updateBacklog), map[uint32]bool{}, carriedNames{}
	r.mu.Unlock()
	for frames := wire.NewReader(conn); ; {
		t, body, err := frames.Next()
		if t == remote.TypeArriving {
			r.progress.Arriving.Add(1)
			continue
		}
		n, _, garbled := wire.SplitID(body)
		r.mu.Lock()
		if err != nil || garbled != nil {
			r.out = nil
			r.mu.Unlock()
			return
		}
		if t == typeUpdateRefused {
			delete(r.started, uint32(n))
		} else if before := r.progress.Answered.Swap(n); before > 0 && n > before { // each connection may stick after its first small update
			r.taken.Add(1)
		}
		r.mu.Unlock()
	}
}

func (r *Remote) do(ctx context.Context, call rpc.Call) error {
	return away(ctx, func() error { return r.client.Do(ctx, r.to, call) })
}

// away waits for a node without holding a reader's turn. If another node may do better, the error has CODE_UNAVAILABLE.
func away(ctx context.Context, wait func() error) error {
	err := turns.Away(ctx, wait)
	silent, reset := errors.Is(err, rpc.ErrUnreachable), errors.Is(err, rpc.ErrReset)
	if !silent && !errors.Is(err, turns.ErrTooManyAside) {
		return err
	}
	if err = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "a storage node cannot be asked now: %v", err); silent {
		return silence{err, reset}
	}
	return err
}

// silence is the error of a call that got no answer.
type silence struct {
	error
	reset bool
}

func (s silence) Unwrap() error { return s.error }

// WasSilent reports whether a node failed a call by giving no answer at all.
func WasSilent(err error) bool { return errors.As(err, new(silence)) }

// WasReset reports whether that was because the call's connection was reset.
func WasReset(err error) bool {
	s, _ := errors.AsType[silence](err)
	return s.reset
}

// Impatient returns the same node for a reader that has others to ask. Its reads give up on silence sooner.
func (r *Remote) Impatient() Host { return impatient{r} }

type impatient struct{ *Remote }

func (h impatient) Set(id wire.SetID) History { return remoteSet{h.Remote, id, true} }

// Report implements Host.
func (r *Remote) Report(ctx context.Context) (*pb.NodeReport, error) {
	report := new(pb.NodeReport)
	if err := r.do(ctx, rpc.Call{Type: typeReport, Result: func(b []byte) error { return wire.ParseMessage(b, report) }}); err != nil {
		return nil, err
	}
	return report, nil
}

// Set implements Host.
func (r *Remote) Set(id wire.SetID) History { return remoteSet{r, id, false} }

// remoteSet is a set's History on a Remote.
type remoteSet struct {
	*Remote
	id        wire.SetID
	impatient bool
}

// call returns the result. A node may ask for rows of the stream table meanwhile, and other frames go to frame.
func (h remoteSet) call(ctx context.Context, t wire.Type, at At, args *pb.HistoryCall, table func(wire.ShardID) row,
	frame func(wire.Type, []byte) error) (result *varint.Reader, _ error) {
	args.Set, args.AtIndex, args.AtDigest, result = uint32(h.id), at.Index, at.Digest, new(varint.Reader)
	return result, h.do(ctx, rpc.Call{Type: t, Request: wire.AppendMessage(nil, args),
		Impatient: h.impatient && table == nil, // work on a whole set is too costly to begin again
		Frame: func(c *rpc.Conn, t wire.Type, body []byte) error {
			if t == typeRows && table != nil {
				return sendRows(c, body, table)
			}
			if frame == nil {
				return fmt.Errorf("%w: a storage node sent a frame of type %d", wire.ErrGarbled, t)
			}
			return frame(t, body)
		},
		Result: func(body []byte) error {
			result.Rest = slices.Clone(body)
			return nil
		}})
}

func garbledUnless(ok bool) error {
	if ok {
		return nil
	}
	return fmt.Errorf("%w: a storage node's answer is cut short", wire.ErrGarbled)
}

func (remoteSet) Await(context.Context, At) error { return nil }

func (h remoteSet) Read(ctx context.Context, at At, id wire.ShardID, from, end wire.Seq, lastAppend uint64, yield func(Event) bool) error {
	return h.Find(ctx, at, id, "", from, end, lastAppend, yield)
}

func (h remoteSet) Find(ctx context.Context, at At, id wire.ShardID, subject string, from, end wire.Seq, lastAppend uint64, yield func(Event) bool) error {
	for from < end {
		r, err := h.call(ctx, typeRead, at, &pb.HistoryCall{Shard: uint32(id), From: uint64(from), End: uint64(end), Index: lastAppend,
			Fingerprints: true, Subject: subject}, nil, nil)
		if err != nil || len(r.Rest) == 0 {
			return err
		}
		short := len(r.Rest) < frameBytes // it may have ended by time
		for len(r.Rest) > 0 {
			e := parseEvent(r)
			e.Batch = parseFingerprint(r)
			if passes := subject != "" && e.SubjectLen == 0 && from < e.Seq && e.Seq < end; r.Bad || e.Seq != from && !passes {
				return garbledUnless(false)
			}
			if from = e.Seq + 1; !yield(e) {
				return nil
			}
		}
		if short && PageIsDue(ctx) {
			return nil
		}
	}
	return nil
}

func (h remoteSet) Ended(ctx context.Context, at At, id wire.ShardID, token wire.Token) (last Ended, _ error) {
	r, err := h.call(ctx, typeEnded, at, &pb.HistoryCall{Shard: uint32(id), Token: uint64(token)}, nil, nil)
	if err != nil {
		return last, err
	}
	last.Range = wire.Range{Shard: wire.ShardID(r.Next()), Token: wire.Token(r.Next()), First: wire.Seq(r.Next()), End: wire.Seq(r.Next()), Saves: r.Next()}
	last.Index, last.LostThrough = r.Next(), r.Next()
	return last, garbledUnless(!r.Bad)
}

func (h remoteSet) Cursor(ctx context.Context, at At, index uint64, id wire.ShardID, from, end wire.Seq) ([]byte, bool, error) {
	r, err := h.call(ctx, typeCursor, at, &pb.HistoryCall{Shard: uint32(id), From: uint64(from), End: uint64(end), Index: index}, nil, nil)
	found := r.Next() == 1
	return r.Rest, found, err
}

func (h remoteSet) Expire(ctx context.Context, at At, rules Retention) error {
	_, err := h.call(ctx, typeExpire, at, &pb.HistoryCall{Now: int64(rules.Now), Since: int64(rules.Since), Streams: uint32(rules.Streams)},
		func(id wire.ShardID) row {
			limit := rules.Limit(id)
			numbers := row{uint64(rules.First(id)), uint64(limit.Age), limit.Bytes}
			if limit.Moved {
				numbers[3] = 1
			} else if limit.Under {
				numbers[3] = 2
			}
			return numbers
		},
		func(_ wire.Type, body []byte) (err error) {
			for r := (varint.Reader{Rest: body}); len(r.Rest) > 0 && err == nil; {
				switch id, first, end, bytes := wire.ShardID(r.Next()), wire.Seq(r.Next()), wire.Seq(r.Next()), r.Next(); {
				case r.Bad:
					err = garbledUnless(false)
				case first == 0:
					err = rules.Trim(id, end)
				default:
					err = rules.Holds(id, first, end, bytes)
				}
			}
			return err
		})
	return err
}

func (h remoteSet) Digest(ctx context.Context, at At, of Checkpoint) (d Digest, _ error) {
	r, err := h.call(ctx, typeDigest, at, &pb.HistoryCall{Index: of.Index, Archived: of.Archived, ArchivedWithin: of.Within}, func(id wire.ShardID) row {
		token, first := of.Stream(id)
		return row{uint64(first), uint64(token)}
	}, nil)
	if err == nil {
		_, err = binary.Decode(r.Rest, binary.LittleEndian, &d)
	}
	return d, err
}

func firstRows(first firstKept) func(wire.ShardID) row {
	return func(id wire.ShardID) row { return row{uint64(first(id))} }
}

// Export turns the node's frames back into calls of add, which pulls.
func (h remoteSet) Export(ctx context.Context, after Tip, at At, first func(wire.ShardID) wire.Seq, add func(func(io.Writer) (run.Info, error)) error) error {
	var failure error
	next, stop := iter.Pull2(func(yield func(wire.Type, []byte) bool) {
		_, failure = h.call(ctx, typeExport, at, &pb.HistoryCall{Index: after.Index, Overlaps: after.Overlaps}, firstRows(first), func(t wire.Type, body []byte) error {
			if !yield(t, body) {
				return context.Canceled
			}
			return nil
		})
	})
	defer stop()
	for t, body, more := next(); more; t, body, more = next() {
		if err := add(func(dst io.Writer) (run.Info, error) {
			if t == typeBytes && len(body) == 0 { // it says only that the run has begun
				t, body, more = next()
			}
			for ; more && t == typeBytes; t, body, more = next() {
				if _, err := dst.Write(body); err != nil {
					return run.Info{}, err
				}
			}
			info, ok := run.ParseName(string(body))
			return info, cmp.Or(failure, garbledUnless(ok))
		}); err != nil {
			return err
		}
	}
	return failure
}

func (h remoteSet) Tidy(ctx context.Context, sealed At, job Job, trims Trims) error {
	_, err := h.call(ctx, typeTidy, sealed,
		&pb.HistoryCall{Job: uint32(job), Index: trims.Last, Erase: trims.Erase, Lead: trims.Lead, Streams: uint32(trims.Streams)}, firstRows(trims.First), nil)
	return err
}

func (h remoteSet) Archive(ctx context.Context, lead bool) (*pb.ArchiveChange, error) {
	r, err := h.call(ctx, typeArchive, At{}, &pb.HistoryCall{Lead: lead}, nil, nil)
	if err != nil || len(r.Rest) == 0 {
		return nil, err
	}
	change := new(pb.ArchiveChange)
	return change, wire.ParseMessage(r.Rest, change)
}
