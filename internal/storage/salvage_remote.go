package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/rpc"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/salvage"
	"github.com/driftproof/driftproof/internal/varint"
)

// The verdicts of some windows, or the gaps of millions of streams, do not fit in a frame. They take several calls.

// partBytes leaves room in a frame for one more verdict.
const partBytes = wire.MaxFrame * 3 / 4

// Survey implements Salvager.
func (r *Remote) Survey(ctx context.Context, id wire.SetID, through At, yield func(salvage.Holding)) error {
	return r.survey(ctx, typeSurvey, varint.Append(nil, uint64(id), through.Index, through.Digest), yield)
}

// SurveyRuns implements Salvager.
func (r *Remote) SurveyRuns(ctx context.Context, id wire.SetID, listed []run.Extent, yield func(salvage.Holding)) error {
	request := varint.Append(nil, uint64(id))
	for _, e := range listed {
		request = varint.Append(request, e.After, e.Through)
	}
	return r.survey(ctx, typeSurveyRuns, request, yield)
}

// SurveyAbandoned implements Salvager.
func (r *Remote) SurveyAbandoned(ctx context.Context, id wire.SetID, lost []run.Extent, yield func(salvage.Holding)) (failure error) {
	for len(lost) > 0 {
		request := varint.Append(nil, uint64(id))
		for ; len(lost) > 0 && len(request) < partBytes; lost = lost[1:] {
			request = varint.Append(request, lost[0].After, lost[0].Through, lost[0].Digest)
		}
		failure = cmp.Or(failure, r.survey(ctx, typeSurveyAbandoned, request, yield))
	}
	return failure
}

func (r *Remote) survey(ctx context.Context, t wire.Type, request []byte, yield func(salvage.Holding)) error {
	return r.do(ctx, rpc.Call{Type: t, Request: request, Frame: func(_ *rpc.Conn, _ wire.Type, body []byte) error {
		h, err := salvage.ParseHolding(body)
		if err == nil {
			yield(h)
		}
		return err
	}})
}

func (n *Node) serveSalvage(ctx context.Context, c *rpc.Conn, t wire.Type, request []byte) error {
	r := varint.Reader{Rest: request}
	id := wire.SetID(r.Next())
	// A caller that misses a frame has lost the connection, and so gets no result.
	send := func(h salvage.Holding) { _ = c.Send(typeBytes, h.AppendTo(nil)) }
	switch t {
	case typeStandIn:
		lost, err := salvage.ParseHolding(r.Rest)
		if err != nil {
			return err
		}
		return n.StandIn(ctx, id, lost)
	case typeStandInPart:
		return n.takeStandInPart(ctx, id, &r)
	case typeSurvey:
		return n.Survey(ctx, id, At{r.Next(), r.Next()}, send)
	case typeSurveyVerdicts:
		return n.SurveyVerdicts(ctx, id, func(w *pb.NotedWindow) {
			for left := w.GetVerdicts(); len(left) > 0; left = left[len(w.Verdicts):] {
				w.Verdicts = left[:fitInFrame(left)]
				_ = c.Send(typeBytes, wire.AppendMessage(nil, w))
			}
		})
	case typeTakeCopies:
		from := r.Next()
		took, err := n.TakeCopies(ctx, id, &pb.Member{Id: from, PeerAddr: string(r.Rest)})
		if took {
			_ = c.Send(typeBytes, nil)
		}
		return err
	case typeSurveyAbandoned:
		var lost []run.Extent
		for len(r.Rest) > 0 && !r.Bad {
			lost = append(lost, run.Extent{After: r.Next(), Through: r.Next(), Digest: r.Next()})
		}
		return n.SurveyAbandoned(ctx, id, lost, send)
	case typeSurveyBundles:
		verdicts, err := parseVerdicts(&r)
		if err != nil {
			return err
		}
		return n.SurveyBundles(ctx, id, verdicts, send)
	}
	var listed []run.Extent
	for len(r.Rest) > 0 && !r.Bad {
		listed = append(listed, run.Extent{After: r.Next(), Through: r.Next()})
	}
	return n.SurveyRuns(ctx, id, listed, send)
}

// SurveyVerdicts implements Salvager.
func (r *Remote) SurveyVerdicts(ctx context.Context, id wire.SetID, yield func(*pb.NotedWindow)) error {
	var verdicts []*pb.Verdict
	return r.do(ctx, rpc.Call{Type: typeSurveyVerdicts, Request: varint.Append(nil, uint64(id)), Frame: func(_ *rpc.Conn, _ wire.Type, body []byte) error {
		w := new(pb.NotedWindow)
		if err := cmp.Or(wire.ParseMessage(body, w), garbledUnless(len(w.Verdicts) > 0)); err != nil {
			return err
		}
		if verdicts = append(verdicts, w.Verdicts...); verdicts[len(verdicts)-1].GetCut() {
			w.Verdicts, verdicts = verdicts, nil
			yield(w)
		}
		return nil
	}})
}

// TakeCopies implements Salvager.
func (r *Remote) TakeCopies(ctx context.Context, id wire.SetID, from *pb.Member) (took bool, _ error) {
	err := r.do(ctx, rpc.Call{Type: typeTakeCopies, Request: append(varint.Append(nil, uint64(id), from.GetId()), from.GetPeerAddr()...),
		Frame: func(*rpc.Conn, wire.Type, []byte) error {
			took = true
			return nil
		}})
	return took, err
}

// ReadBack implements Salvager.
func (r *Remote) ReadBack(ctx context.Context, id wire.SetID, after, through uint64) (end uint64, _ error) {
	err := r.do(ctx, rpc.Call{Type: typeReadBack, Request: varint.Append(nil, uint64(id), after, through), Result: func(b []byte) error {
		result := varint.Reader{Rest: b}
		end = result.Next()
		return garbledUnless(!result.Bad)
	}})
	return end, err
}

// SurveyBundles implements Salvager.
func (r *Remote) SurveyBundles(ctx context.Context, id wire.SetID, verdicts []*pb.Verdict, yield func(salvage.Holding)) (err error) {
	for len(verdicts) > 0 && err == nil {
		n := fitInFrame(verdicts)
		err = r.survey(ctx, typeSurveyBundles, appendVerdicts(varint.Append(nil, uint64(id)), verdicts[:n]), yield)
		verdicts = verdicts[n:]
	}
	return err
}

// StandIn implements Salvager.
func (r *Remote) StandIn(ctx context.Context, id wire.SetID, lost salvage.Holding) (err error) {
	suitsEarlierReleases := len(lost.Verdicts) == 0 && lost.Object != salvage.BundlesUnplaced
	if request := lost.AppendTo(varint.Append(nil, uint64(id))); suitsEarlierReleases && len(request) <= partBytes {
		return r.do(ctx, rpc.Call{Type: typeStandIn, Request: request})
	}
	whole := lost.AppendTo(appendVerdicts(nil, lost.Verdicts))
	sum := xxhash.Sum64(whole)
	for at := 0; at < len(whole) && err == nil; at += partBytes {
		head := varint.Append(nil, uint64(id), sum, uint64(len(whole)), uint64(at))
		err = r.do(ctx, rpc.Call{Type: typeStandInPart, Request: append(head, whole[at:min(at+partBytes, len(whole))]...)})
	}
	return err
}

func (n *Node) takeStandInPart(ctx context.Context, id wire.SetID, r *varint.Reader) error {
	s, err := n.set(id)
	if err != nil {
		return err
	}
	sum, size, at := r.Next(), r.Next(), r.Next()
	s.mu.Lock()
	whole := append(s.arriving[:min(at, uint64(len(s.arriving)))], r.Rest...)
	if s.arriving = whole; at+uint64(len(r.Rest)) < size {
		s.mu.Unlock()
		return nil
	}
	s.arriving = nil
	s.mu.Unlock()
	if xxhash.Sum64(whole) != sum {
		return unavailable(errors.New("it has missed a part of a stand-in"))
	}
	r = &varint.Reader{Rest: whole}
	verdicts, err := parseVerdicts(r)
	if err != nil {
		return err
	}
	lost, err := salvage.ParseHolding(r.Rest)
	if lost.Verdicts = verdicts; err != nil {
		return err
	}
	return n.StandIn(ctx, id, lost)
}

func appendVerdicts(b []byte, verdicts []*pb.Verdict) []byte {
	b = varint.Append(b, uint64(len(verdicts)))
	for _, v := range verdicts {
		b = wire.AppendMessage(varint.Append(b, uint64(proto.Size(v))), v)
	}
	return b
}

func parseVerdicts(r *varint.Reader) (verdicts []*pb.Verdict, _ error) {
	var last uint64
	for range r.Next() {
		v := new(pb.Verdict)
		if wire.ParseMessage(r.Bytes(r.Next()), v) != nil || r.Bad || v.GetIndex() <= last {
			return nil, fmt.Errorf("%w: a list of verdicts", wire.ErrGarbled)
		}
		verdicts, last = append(verdicts, v), v.GetIndex()
	}
	return verdicts, nil
}
