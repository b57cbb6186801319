package door

import (
	"context"

	"github.com/cespare/xxhash/v2"

	"github.com/driftproof/driftproof/internal/door/upstream"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// compare asks a server whether an append whose numbers were taken already is the one that took them. Go clients
// need no such check, since they bind each batch to its numbers for good. The answer is Busy if no server can tell now.
func (d *Door) compare(ctx context.Context, key *pb.Key, a *wire.Append, events [][]byte) (wire.Status, error) {
	question := &pb.CompareRequest{Shard: uint32(a.Shard), Token: uint64(a.Token), Seq: uint64(a.Seq), Cursor: a.Cursor, Sums: make([]uint64, len(events))}
	for i, e := range events {
		question.Sums[i] = xxhash.Sum64(e)
	}
	req := &pb.Request{Body: &pb.Request_Compare{Compare: question}}
	d.sign(req, key)
	// It counts as one of its connection's reads, so it takes none of the room that is kept for sessions.
	from := d.callerOf(ctx)
	resp, err := d.await(ctx, func(reply upstream.Reply) { d.upstream.Queries.Read(from.conn, from.call, req, reply) })
	if err != nil {
		d.upstream.Queries.Withdraw(from.conn, from.call)
	}
	if pb.CodeOf(err) == pb.Code_CODE_UNAVAILABLE && ctx.Err() == nil {
		return wire.Busy, nil
	}
	return wire.Status(resp.GetCompared()), err
}
