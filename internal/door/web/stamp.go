package web

import (
	"context"
	"strconv"

	"connectrpc.com/connect"
)

// stampHeader carries the stamp of an administrative command. Without it the door takes one.
const stampHeader = "Driftproof-Stamp"

type stampInContext struct{}

func stampOf(ctx context.Context) uint64 {
	stamp, _ := ctx.Value(stampInContext{}).(uint64)
	return stamp
}

func readStamp(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		if values := req.Header().Values(stampHeader); len(values) > 0 {
			stamp, err := strconv.ParseUint(values[0], 10, 64)
			if err != nil || stamp == 0 || len(values) > 1 {
				return nil, invalid("the %s header takes one number that Stamp returned, and this request has %q", stampHeader, values)
			}
			ctx = context.WithValue(ctx, stampInContext{}, stamp)
		}
		return next(ctx, req)
	}
}
