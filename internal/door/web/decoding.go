package web

import (
	"context"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// maxAppendItemCost fits the largest request of the smallest parts that are valid. It also bounds all that a door decodes at once.
const maxAppendItemCost = 160 << 20

// decoding makes requests with many items take turns. Each is charged to the budget for bodies as soon as it is decoded.
type decoding struct{ room *semaphore.Weighted }

func newDecoding() decoding { return decoding{semaphore.NewWeighted(maxAppendItemCost)} }

// admit runs decode for a request whose items have this cost, unless that is too high.
func (d decoding) admit(m proto.Message, cost int, decode func() error) error {
	limit := wire.MaxItemCost
	switch m.(type) {
	case *pb.AppendRequest, *pb.AppendManyRequest, *pb.PublishRequest:
		limit = maxAppendItemCost
	}
	if cost > limit {
		return wire.TooManyItems(cost, limit)
	}
	if cost > freeBodyBytes { // renewals never wait
		_ = d.room.Acquire(context.Background(), int64(cost)) // the holders only compute, and so soon leave
		defer d.room.Release(int64(cost))
	}
	return decode()
}

func chargingItems(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		if err := chargeDecoded(ctx, req.Any().(proto.Message)); err != nil {
			return nil, err
		}
		return next(ctx, req)
	}
}
