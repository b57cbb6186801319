package driftproof

import (
	"context"

	"github.com/driftproof/driftproof/internal/pb"
)

// Loss lists the streams with events that are gone from every disk of their set.
type Loss struct {
	// Streams counts them. Lost has the first 1,000, each with the number from which it is whole.
	Streams int
	Lost    []Missed
}

// FindLoss says what AcceptLoss would give up, and changes nothing. It fails with ErrRefused unless every node of every set answers.
func (a Admin) FindLoss(ctx context.Context) (Loss, error) {
	return a.loss(ctx, pb.ChangeSetsRequest_ACTION_FIND_LOSS)
}

// AcceptLoss gives up the events that are gone from every disk of their set, so that the set goes on. A stream has no gaps,
// so it trims each stream through its last lost event: that deletes the earlier ones too. If it fails, call it again.
func (a Admin) AcceptLoss(ctx context.Context) (Loss, error) {
	return a.loss(ctx, pb.ChangeSetsRequest_ACTION_ACCEPT_LOSS)
}

func (a Admin) loss(ctx context.Context, action pb.ChangeSetsRequest_Action) (Loss, error) {
	reply, err := a.command(ctx, &pb.Request{Body: &pb.Request_ChangeSets{ChangeSets: &pb.ChangeSetsRequest{Action: action}}})
	loss := Loss{Streams: int(reply.GetSet().GetLostStreams())}
	for _, m := range reply.GetSet().GetLost() {
		loss.Lost = append(loss.Lost, Missed{Shard: m.GetShard(), Before: Seq(m.GetBefore())})
	}
	return loss, err
}
