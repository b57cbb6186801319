package storage

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/rpc"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/recovery"
	"github.com/driftproof/driftproof/internal/varint"
)

// Recover implements Host.
func (r *Remote) Recover(ctx context.Context, order recovery.Order) error {
	unsent := order.Verdicts
	return r.do(ctx, rpc.Call{Type: typeRecover, Request: wire.AppendMessage(nil, order.RecoverCall), Frame: func(c *rpc.Conn, t wire.Type, body []byte) error {
		switch t {
		case typeRows:
			return sendRows(c, body, func(id wire.ShardID) row {
				s := order.Stream(id)
				numbers := row{uint64(s.First), uint64(s.Token), uint64(s.End), 2 * s.LastAppend}
				if s.Elsewhere {
					numbers[3]++
				}
				return numbers
			})
		case typeVerdicts:
			some := unsent[:fitInFrame(unsent)]
			unsent = unsent[len(some):]
			return c.Send(typeVerdicts, appendVerdicts(nil, some))
		}
		found := new(pb.RolledForward)
		if err := cmp.Or(garbledUnless(t == typeCommit), wire.ParseMessage(body, found)); err != nil {
			return err
		} else if err := order.Commit(found); err != nil {
			return err
		}
		return c.Send(typeCommit)
	}})
}

// fitInFrame returns how many of the first verdicts to send together.
func fitInFrame(verdicts []*pb.Verdict) (n int) {
	for size := 0; n < len(verdicts) && size < partBytes/2; n++ {
		size += proto.Size(verdicts[n])
	}
	return n
}

func (n *Node) serveRecover(ctx context.Context, c *rpc.Conn, request []byte) error {
	order := recovery.Order{RecoverCall: new(pb.RecoverCall)}
	if err := wire.ParseMessage(request, order.RecoverCall); err != nil {
		return err
	}
	ask := func(t wire.Type, question []byte) ([]byte, error) {
		if err := c.Send(t, question); err != nil {
			return nil, err
		}
		kind, body, err := c.Next()
		return body, cmp.Or(err, garbledUnless(kind == t))
	}
	for more := true; more; {
		body, err := ask(typeVerdicts, nil)
		if err != nil {
			return err
		}
		some, err := parseVerdicts(&varint.Reader{Rest: body})
		if order.Verdicts, more = append(order.Verdicts, some...), len(some) > 0; err != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	rows := table{conn: c, cancel: cancel, parts: map[wire.ShardID]*[tableRows]row{}}
	order.Stream = func(id wire.ShardID) recovery.Stream {
		numbers := rows.row(id)
		return recovery.Stream{First: wire.Seq(numbers[0]), Token: wire.Token(numbers[1]), End: wire.Seq(numbers[2]), LastAppend: numbers[3] / 2, Elsewhere: numbers[3]%2 == 1}
	}
	order.Commit = func(found *pb.RolledForward) error {
		_, err := ask(typeCommit, wire.AppendMessage(nil, found))
		return err
	}
	return n.Recover(ctx, order)
}
