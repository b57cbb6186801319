package storage

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/driftproof/driftproof/internal/net/rpc"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/salvage"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/varint"
)

// FuzzRead asks a node that has runs and windows for anything. A feed's place comes from a client, so it can be any.
func FuzzRead(f *testing.F) {
	h := newHistory(1, 20)
	n := newNode(f, h, newMem(1), small)
	h.grow(150)
	n.settle()
	h.grow(10)
	n.apply()
	at := n.latest()
	for kind := range uint8(typePage - typeRead + 1) {
		f.Add(kind, wire.AppendMessage(nil, &pb.HistoryCall{Shard: 1, From: 1, End: 9, Token: 1, Index: at.Index, Shares: 2, Ranged: true, Ranges: []uint32{1, 9},
			Place: &pb.FeedPlace{After: 5, Through: at.Index, Shard: 1, Seq: 2}}))
	}
	f.Fuzz(func(t *testing.T, kind uint8, request []byte) {
		args := new(pb.HistoryCall)
		if wire.ParseMessage(request, args) != nil {
			return
		}
		args.Set, args.AtIndex, args.AtDigest = 0, at.Index, at.Digest
		call := typeRead + wire.Type(kind)%(typePage-typeRead+1)
		result, err := n.node.serveCall(t.Context(), nil, 0, call, wire.AppendMessage(nil, args))
		if err != nil || call != typeRead {
			return
		}
		for r, seq := (varint.Reader{Rest: result}), wire.Seq(args.GetFrom()); len(r.Rest) > 0; seq++ {
			if e := parseEvent(&r); e.Seq != seq || !sameEvent(e, h.stream(wire.ShardID(args.GetShard())).events[seq-1]) {
				t.Fatalf("event %d came as %+v", seq, e)
			}
		}
	})
}

type anySink struct{}

func (anySink) Event(wire.ShardID, Event)           {}
func (anySink) Gone(wire.ShardID, wire.Seq, uint64) {}
func (anySink) Stretch(uint64, uint64, int64)       {}

// FuzzAnswer has a node answer every call with one frame and a result. The server that asks must neither panic nor hang.
func FuzzAnswer(f *testing.F) {
	type answer struct {
		kind          wire.Type
		frame, result []byte
	}
	var next atomic.Pointer[answer]
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(f, err)
	member := &pb.SetMember{Id: 1, PeerAddr: l.Addr().String()}
	network := transport.New(transport.Config{Cluster: "test", Self: 1, SelfAddr: member.GetPeerAddr()})
	defer network.Close()
	serving := f.Context()
	network.Handle(transport.Storage, func(conn net.Conn, _ uint64) {
		rpc.Serve(serving, clock.System{}, conn, func(_ context.Context, c *rpc.Conn, call wire.Type, _ []byte) (_ []byte, err error) {
			a := next.Load()
			if len(a.frame) > 0 {
				err = c.Send(a.kind, a.frame)
			}
			if len(a.frame) > 0 && a.kind == typeRows && call != typeSurvey && err == nil {
				_, _, err = c.Next()
			}
			return a.result, err
		})
	})
	network.Serve(l)
	node := Dial(network, clock.System{}, member)
	defer node.Close()

	event := appendEvent(nil, &Event{Seq: 1, Data: []byte("scan")})
	page := newPageCoder()
	page.Gone(1, 2, 3)
	page.Event(1, Event{Seq: 2, Data: []byte("scan")})
	for call := range uint8(8) {
		f.Add(call, call, []byte{}, event)
		f.Add(call, call, []byte{}, appendSized(appendSized(page.begin(), page.pack(page.payloads)), nil))
		f.Add(call, call, salvage.Holding{Spans: []run.Span{{Shard: 1, First: 1, End: 2}}}.AppendTo(nil), []byte{})
	}
	f.Fuzz(func(t *testing.T, call, kind uint8, frame, result []byte) {
		next.Store(&answer{typeRows + wire.Type(kind)%(typeRunEnd-typeRows+1), frame, result})
		ctx, h, first := t.Context(), node.Set(0), func(wire.ShardID) wire.Seq { return 1 }
		switch want := wire.Seq(1); call % 8 {
		case 0:
			_ = h.Read(ctx, At{}, 1, want, 9, 0, func(e Event) bool {
				if want++; e.Seq != want-1 {
					t.Errorf("event %d came in place of %d", e.Seq, want-1)
				}
				return true
			})
		case 1:
			_, _ = h.Ended(ctx, At{}, 1, 1)
		case 2:
			_, _, _ = h.Cursor(ctx, At{}, 1, 1, 0, 1)
		case 3:
			_, _ = h.Page(ctx, At{}, PageQuery{}, anySink{})
		case 4:
			_ = h.Expire(ctx, At{}, Retention{Limit: func(wire.ShardID) Limit { return Limit{} }, First: first,
				Trim: func(wire.ShardID, wire.Seq) error { return nil }, Holds: func(wire.ShardID, wire.Seq, wire.Seq, uint64) error { return nil }})
		case 5:
			_, _ = h.Digest(ctx, At{}, Checkpoint{Stream: func(wire.ShardID) (wire.Token, wire.Seq) { return 1, 1 }})
		case 6:
			_ = h.Export(ctx, Tip{Index: 0}, At{}, first, func(write func(io.Writer) (run.Info, error)) error {
				_, err := write(io.Discard)
				return err
			})
		case 7:
			_ = node.Survey(ctx, 0, At{}, func(salvage.Holding) {})
		}
	})
}

// FuzzFetched reads a page's items behind their packing. A page that is accepted must give the same when it is coded again.
func FuzzFetched(f *testing.F) {
	var seed pageCoder
	seed.Stretch(1, 9, 5)
	seed.Gone(1, 2, 3)
	seed.Event(1, Event{Seq: 2, Data: []byte("scan")})
	f.Add(seed.items, seed.payloads)
	fetched := func(items, payloads []byte) *Fetched {
		return &Fetched{items: wire.Pack(nil, items), Payloads: wire.Pack(nil, payloads)}
	}
	f.Fuzz(func(t *testing.T, items, payloads []byte) {
		var first, again pageCoder
		p := fetched(items, payloads)
		if headsErr := p.ReplayHeads(anySink{}); p.Replay(t.Context(), &first) != nil {
			return
		} else if headsErr != nil {
			t.Fatalf("the page is sound, and its heads are not: %v", headsErr)
		}
		must(t, fetched(first.items, first.payloads).Replay(t.Context(), &again))
		if !bytes.Equal(again.items, first.items) || !bytes.Equal(again.payloads, first.payloads) || !bytes.HasPrefix(payloads, first.payloads) {
			t.Fatalf("%+v came back as %+v", first, again)
		}
	})
}
