package replica

import (
	"slices"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

// Before version 6, apply must accept any number of unapplied changes, as a server of 0.5.0 does. So the leader bounds them.
// In place of a request that it refuses, it logs an empty one, which changes nothing in any release.

// screenSurplus returns a door's entry of commands, with those emptied that are over the bound.
func (r *Replica) screenSurplus(entry []byte, e wire.Entry, commands []*pb.Request) []byte {
	if r.version.Load() >= version.V6 {
		return entry
	}
	emptied := false
	_, _ = r.view(func(m *state.Machine) error {
		for i, req := range commands {
			if m.ScreenSurplus(req) != nil {
				commands[i], emptied = new(pb.Request), true
			}
		}
		return nil
	})
	if !emptied {
		return entry
	}
	return wire.AppendMessage(slices.Clone(entry[:len(entry)-len(e.Body)]), &pb.Commands{Requests: commands})
}

// explainEmptied gives the requests that screenSurplus has emptied their refusal.
func explainEmptied(e wire.Entry, responses []*pb.Response) {
	var commands pb.Commands
	invalid := func(r *pb.Response) bool { return r.GetError().GetCode() == pb.Code_CODE_INVALID }
	if e.Kind != wire.KindCommands || !slices.ContainsFunc(responses, invalid) || wire.ParseMessage(e.Body, &commands) != nil || len(commands.GetRequests()) != len(responses) {
		return
	}
	for i, req := range commands.GetRequests() {
		if req.GetBody() == nil {
			responses[i] = pb.Failure(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the sessions of this key have left too many changes unapplied: "+
				"apply them, stop the client that opened those sessions, or revoke the key"))
		}
	}
}
