package query

import (
	"context"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
)

// compareSave is Compare for a block's batch that is not the latest. If it was stored, the stream of its first part has
// an event with its fingerprint.
func (a Call) compareSave(req *pb.CompareRequest) (*pb.Response, error) {
	block, token := wire.ShardID(req.GetShard()), wire.Token(req.GetToken())
	save := wire.Save{Number: req.GetSave().GetNumber(), Sum: req.GetSave().GetSum()}
	var s stream
	var status wire.Status
	_, err := a.server.View(func(m *state.Machine) error {
		switch id, ok := m.InBlock(block, req.GetSave().GetPoolIndex()); {
		case !m.IsLive(block, token):
			status = wire.Fenced
		case !ok:
			status = wire.Misplaced
		case m.Saves(block, token) <= save.Number:
			return a.unavailable("has yet to apply the block's later batch")
		default:
			s = streamOf(m, id)
		}
		return nil
	})
	if err != nil || status != 0 {
		return compared(status), err
	}
	a.nodes.AwaitOwn(a.ctx, s.sources[0])
	err = a.admittedTo(s.sources).InTurn(responseRead, func(ctx context.Context) (err error) {
		status, err = a.findSave(ctx, s, token, save.Fingerprint(0))
		return err
	})
	return compared(status), err
}

// findSave searches a stream, along which tokens and the numbers of their saves only grow. Not finding the batch shows
// a conflict only if the events on both sides of its place are known to be of others.
func (a Call) findSave(ctx context.Context, s stream, token wire.Token, batch wire.Fingerprint) (wire.Status, error) {
	early := func(e storage.Event) bool { return e.Token < token || e.Token == token && e.Batch.Save < batch.Save }
	at, err := a.search(ctx, s, s.first, s.end, early)
	if err != nil {
		return 0, err
	}
	status := wire.Conflict
	for seq := max(at, 2) - 1; seq <= at && seq < s.end; seq++ {
		e, found, err := a.firstHeld(ctx, s, seq, seq+1)
		switch {
		case err != nil && (seq >= s.first || pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE):
			return 0, err
		case found && e.Token == token && e.Batch == batch:
			return wire.Stored, nil
		case !found || s.mayBeMark(e):
			status = wire.Repeated
		case e.Token == token && !e.Batch.Known():
			return wire.Unmarked, nil
		case early(e) != (seq < at):
			status = wire.Repeated
		}
	}
	return status, nil
}
