package storage

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/net/rpc"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/window"
	"github.com/driftproof/driftproof/internal/varint"
)

// A lost run's trimmed span has numbers that the log still counts, and then those of lost entries. If the stream has moved, another set may
// have taken the later ones again. So a server asks the other sets where that begins. They answer without waiting for their own lost runs,
// since all that was appended after the loss is in bundles and sound runs. See journal/bugs/feed-passes-a-lost-trim.md.

// ElsewhereSince is the first version of the cluster at which nodes answer CutAtHeld.
const ElsewhereSince = 4

// claimsAtOnce keeps Claims well within a frame.
const claimsAtOnce = 32 << 10

// Claims are numbers that a set may have taken. Its Spans have only their Shard, First and End, and are in order.
type Claims struct {
	// After is a log index before the first entry that was lost.
	After uint64
	Spans []run.Span
}

// cutAt ends each span at the first of its numbers that is also in another.
func (c Claims) cutAt(held run.Span) {
	i, _ := slices.BinarySearchFunc(c.Spans, held.Shard, func(s run.Span, id wire.ShardID) int { return cmp.Compare(s.Shard, id) })
	for ; i < len(c.Spans) && c.Spans[i].Shard == held.Shard; i++ {
		if s := &c.Spans[i]; s.First < held.End {
			s.End = min(s.End, max(s.First, held.First))
		}
	}
}

// CutAtHeld implements Salvager.
func (n *Node) CutAtHeld(ctx context.Context, id wire.SetID, through At, c Claims) (whole bool, _ error) {
	err := local{n, id}.long(ctx, At{}, func(ctx context.Context, s *set) error {
		if err := s.awaitLedger(ctx, through); err != nil {
			return err
		} else if !s.layout.Load().chain.Current || s.known() < through.Index {
			return unavailable(errors.New("it has not been given the whole ledger"))
		}
		return s.attempt(ctx, func(l *layout) error {
			whole = l.runs.Reach(max(c.After, catalog.Origin)) >= l.chain.Sealed
			for _, r := range l.runs.Overlap(c.After, math.MaxUint64) {
				if err := s.cutAtRun(ctx, r, c); err != nil {
					return err
				}
			}
			var u window.Unpacked
			for _, w := range l.windows {
				for _, v := range w.Verdicts(c.After, through.Index) {
					if _, inRun := l.runs.Next(v.GetIndex() - 1); inRun || !window.HasBundle(v) {
						continue
					} else if u.Unpack(v, s.loadLocal) != nil {
						whole = false
						continue
					}
					for a := range u.Appends {
						if a.Count > 0 {
							c.cutAt(run.Span{Shard: a.Shard, First: a.Seq, End: a.Seq + wire.Seq(a.Count)})
						}
					}
				}
			}
			if !whole && !slices.Equal(s.runs(), l.runs) {
				return unavailable(errors.New("a run may have taken the place of some bundles"))
			}
			return ctx.Err()
		})
	})
	return whole, err
}

func (s *set) cutAtRun(ctx context.Context, r catalog.Run, c Claims) error {
	spans, err := s.seek(ctx, r, 0, 0)
	if err != nil {
		return err
	}
	defer spans.Close()
	for spans.Next() && ctx.Err() == nil {
		c.cutAt(spans.Span())
	}
	return cmp.Or(spans.Err(), ctx.Err())
}

// CutAtHeld implements Salvager.
func (r *Remote) CutAtHeld(ctx context.Context, id wire.SetID, through At, c Claims) (whole bool, _ error) {
	err := r.do(ctx, rpc.Call{Type: typeCutAtHeld, Request: appendClaims(varint.Append(nil, uint64(id), through.Index, through.Digest), c),
		Result: func(body []byte) error {
			result := varint.Reader{Rest: body}
			whole = result.Next() == 1
			return c.takeEnds(&result)
		}})
	return whole, err
}

func (n *Node) serveCutAtHeld(ctx context.Context, request []byte) ([]byte, error) {
	r := varint.Reader{Rest: request}
	id, through := wire.SetID(r.Next()), At{r.Next(), r.Next()}
	c, err := parseClaims(&r)
	if err != nil {
		return nil, err
	}
	whole, err := n.CutAtHeld(ctx, id, through, c)
	return appendEnds(varint.Append(nil, bit(whole)), c), err
}

// askCaller has the server that is telling tails cut some claims.
func askCaller(conn *rpc.Conn, c Claims) error {
	if err := conn.Send(typeClaims, appendClaims(nil, c)); err != nil {
		return err
	}
	kind, body, err := conn.Next()
	if err != nil || kind != typeClaims {
		return cmp.Or(err, garbledUnless(false))
	}
	return c.takeEnds(&varint.Reader{Rest: body})
}

func answerNode(conn *rpc.Conn, question []byte, cut func(Claims) error) error {
	c, err := parseClaims(&varint.Reader{Rest: question})
	if err == nil {
		err = cut(c)
	}
	if err != nil {
		return err
	}
	return conn.Send(typeClaims, appendEnds(nil, c))
}

func appendClaims(b []byte, c Claims) []byte {
	b = varint.Append(b, c.After)
	for _, s := range c.Spans {
		b = varint.Append(b, uint64(s.Shard), uint64(s.First), uint64(s.End))
	}
	return b
}

func parseClaims(r *varint.Reader) (Claims, error) {
	c := Claims{After: r.Next()}
	for len(r.Rest) > 0 && !r.Bad {
		c.Spans = append(c.Spans, run.Span{Shard: wire.ShardID(r.Next()), First: wire.Seq(r.Next()), End: wire.Seq(r.Next())})
	}
	return c, garbledUnless(!r.Bad)
}

func appendEnds(b []byte, c Claims) []byte {
	for _, s := range c.Spans {
		b = varint.Append(b, uint64(s.End))
	}
	return b
}

func (c Claims) takeEnds(r *varint.Reader) error {
	for i := range c.Spans {
		if end := wire.Seq(r.Next()); !r.Bad {
			c.Spans[i].End = min(c.Spans[i].End, end)
		}
	}
	return garbledUnless(!r.Bad)
}
