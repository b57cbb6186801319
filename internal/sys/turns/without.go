package turns

import "context"

// Without returns a context that has no turn, for a goroutine that waits on a turn's behalf.
func Without(ctx context.Context) context.Context {
	return context.WithValue(ctx, turnInContext{}, nil)
}
