package storage

import (
	"context"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/rpc"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/varint"
)

// The verdicts of some windows, or the gaps of millions of streams, do not fit in a frame. They take several calls.

// partBytes leaves room in a frame for one more verdict.
const partBytes = wire.MaxFrame * 3 / 4

// SurveyBundles implements Salvager.
func (r *Remote) SurveyBundles(ctx context.Context, id wire.SetID, verdicts []*pb.Verdict, yield func(Holding)) (err error) {
	for len(verdicts) > 0 && err == nil {
		n := fitInFrame(verdicts)
		err = r.survey(ctx, typeSurveyBundles, appendVerdicts(varint.Append(nil, uint64(id)), verdicts[:n]), yield)
		verdicts = verdicts[n:]
	}
	return err
}

// StandIn implements Salvager.
func (r *Remote) StandIn(ctx context.Context, id wire.SetID, lost Holding) (err error) {
	suitsEarlierReleases := len(lost.Verdicts) == 0 && lost.Object != BundlesUnplaced
	if request := appendHolding(varint.Append(nil, uint64(id)), lost); suitsEarlierReleases && len(request) <= partBytes {
		return r.do(ctx, rpc.Call{Type: typeStandIn, Request: request})
	}
	whole := appendHolding(appendVerdicts(nil, lost.Verdicts), lost)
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
	lost, err := parseHolding(r.Rest)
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
