package clock

import "context"

type contextKey struct{}

// NewContext gives a clock to the client that is dialled with the returned context.
func NewContext(ctx context.Context, c Clock) context.Context {
	return context.WithValue(ctx, contextKey{}, c)
}

// FromContext returns the clock that NewContext was given, or else the process's.
func FromContext(ctx context.Context) (Clock, error) {
	if c, ok := ctx.Value(contextKey{}).(Clock); ok {
		return c, nil
	}
	return FromEnv()
}
