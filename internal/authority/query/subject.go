package query

import (
	"context"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
)

// A page of one subject ends once it has passed over about so many runs, so that its turn stays short.
const passedOverRuns = 512

func checkSubject(subject string) error {
	if err := wire.CheckSubject(subject); err != nil {
		return pb.Errorf(pb.Code_CODE_INVALID, "%v", err)
	}
	return nil
}

func checkFeedSubject(req *pb.FeedRequest) error {
	if req.GetSubject() != "" && req.GetGroup() != "" {
		return pb.Errorf(pb.Code_CODE_INVALID, "a consumer group reads every event: leave out either the group or the subject")
	}
	return checkSubject(req.GetSubject())
}

// readAbout is readEvents for the events of one subject, or for all if that is empty. It returns the number at which to go on,
// and the log index of the event before that, or the stream's own index if it has passed none.
func (a Call) readAbout(ctx context.Context, s stream, subject string, from, end wire.Seq, yield func(storage.Event) bool) (next wire.Seq, index uint64, err error) {
	next, index = from, s.index
	passed := 0
	err = a.findEvents(ctx, s, subject, from, end, func(e storage.Event) bool {
		if next, index = e.Seq+1, e.Index; e.IsAbout(subject) {
			passed-- // each event found splits what is passed over in two
			return yield(e)
		}
		passed++
		return passed < passedOverRuns
	})
	return next, index, err
}
