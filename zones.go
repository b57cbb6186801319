package driftproof

import (
	"context"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/zone"
)

// AnyZone returns an Admin whose changes of servers and sets are made even if the loss of one zone could then stop more
// than before. Otherwise they fail with ErrRefused.
func (a Admin) AnyZone() Admin {
	a.anyZone = true
	return a
}

// PreferZones says in which zones the leader should be, best first, or with none that any will do. The lead goes to the best
// zone that has a sound server, and returns there after a failure. It fails with ErrNotFound for a zone that has no server.
func (a Admin) PreferZones(ctx context.Context, zones ...string) error {
	names, err := zone.ParseList(zones)
	if err != nil {
		return invalid(err)
	}
	status, err := a.Status(ctx)
	if err != nil {
		return err
	}
	for _, name := range names {
		if !slices.ContainsFunc(status.Members, func(m MemberStatus) bool { return m.Zone == name }) {
			return &refusal{ErrNotFound, fmt.Sprintf("no server is known to be in zone %s: see `driftproof status`", name)}
		}
	}
	return a.do(ctx, &pb.Request{Body: &pb.Request_PreferZones{PreferZones: &pb.Placement{Preferred: names}}})
}
