package door

import (
	"context"

	"github.com/driftproof/driftproof/internal/door/upstream"
	"github.com/driftproof/driftproof/internal/pb"
)

// Push makes a read with PushBytes as if a client with this key had, and passes on its coded replies until ctx ends.
// The function that it returns allows more bytes.
func (d *Door) Push(ctx context.Context, key *pb.Key, req *pb.Request, reply upstream.Reply) (allow func(bytes uint32)) {
	from := d.callerOf(ctx)
	d.handle(from, key, req, reply)
	context.AfterFunc(ctx, func() { d.upstream.Queries.Withdraw(from.conn, from.call) })
	return func(bytes uint32) { d.upstream.Queries.Allow(from.conn, from.call, bytes) }
}
