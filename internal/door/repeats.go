package door

import (
	"context"

	"github.com/driftproof/driftproof/internal/door/upstream"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// compare asks a server whether an append whose numbers were taken already is the one that took them. Go clients
// need no such check, since they bind each batch to its numbers for good. The answer is Busy if no server can tell now.
func (d *Door) compare(ctx context.Context, key *pb.Key, b *Batch) (wire.Status, error) {
	question := &pb.CompareRequest{Shard: uint32(b.Shard), Token: uint64(b.Token)}
	switch {
	case b.Save == 0:
		question.Seq, question.Cursor = uint64(b.Seq), b.Cursor
		for _, e := range b.Events {
			question.Sums = append(question.Sums, wire.EventSum(e, 0))
		}
		for _, m := range b.Messages {
			question.Sums = append(question.Sums, wire.MessageSum(m))
		}
	case len(b.Items) == 0:
		return wire.Stored, nil // it only sets the cursor, which a later save has replaced
	default:
		question.Save = &pb.ComparedSave{Number: b.Save, Sum: b.sum, PoolIndex: uint32(b.Items[0].Shard)}
	}
	req := &pb.Request{Body: &pb.Request_Compare{Compare: question}}
	d.sign(req, key)
	// It counts as one of its connection's reads, so it takes none of the room that is kept for sessions.
	from := d.callerOf(ctx)
	resp, err := d.await(ctx, func(reply upstream.Reply) { d.upstream.Queries.Read(from.conn, from.call, req, reply) })
	if err != nil {
		d.upstream.Queries.Withdraw(from.conn, from.call)
	}
	status := wire.Status(resp.GetCompared())
	if status == wire.Unmarked { // once the token has ended, Settle says by the numbers alone what it stored
		end := &pb.Request{Body: &pb.Request_EndGrant{EndGrant: &pb.LeaseRef{ShardId: uint32(b.Shard), Token: uint64(b.Token)}}}
		status = wire.Fenced
		_, err = d.await(ctx, func(reply upstream.Reply) { d.upstream.Commands.Add(from.conn, end, reply) })
	}
	if pb.CodeOf(err) == pb.Code_CODE_UNAVAILABLE && ctx.Err() == nil {
		return wire.Busy, nil
	}
	return status, err
}
