// Package private gives the command line those calls of the Go client that are not public. The client's package sets them.
package private

import "context"

// PauseForResize pauses a group through a driftproof.Admin, until a resize has succeeded or has not been tried for 15 s.
// resume ends that pause and no other. It is given with an error too, since the pause may have taken effect.
var PauseForResize func(ctx context.Context, admin any, group string) (resume func(context.Context) error, err error)
