package driftproof

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
)

// SeekOptions says where Seek moves to. Set exactly one field.
type SeekOptions struct {
	// Start is the oldest kept event. A block or another shard is left with no cursor.
	Start bool
	// Since, for a group or a share, is the first event labelled with this time or a later one.
	Since time.Time
	// Now, for a group or a share, leaves out all events so far.
	Now bool
	// Cursor, for a block or another shard, is a position in its source.
	Cursor []byte
}

// Seek sets where the next holder begins, and revokes the present one. The name is that of a consumer group,
// a share ("billing/3"), a block ("scans/block/3") or another shard. It does not move a consumer that uses PagesFrom.
func (a Admin) Seek(ctx context.Context, name string, o SeekOptions) error {
	var to []*pb.SeekRequest
	if o.Start {
		to = append(to, &pb.SeekRequest{Name: name, To: &pb.SeekRequest_Start{Start: &pb.Done{}}})
	}
	if !o.Since.IsZero() {
		to = append(to, &pb.SeekRequest{Name: name, To: &pb.SeekRequest_SinceUnixMs{SinceUnixMs: o.Since.UnixMilli()}})
	}
	if o.Now {
		to = append(to, &pb.SeekRequest{Name: name, To: &pb.SeekRequest_Now{Now: &pb.Done{}}})
	}
	if len(o.Cursor) > 0 {
		to = append(to, &pb.SeekRequest{Name: name, To: &pb.SeekRequest_Cursor{Cursor: o.Cursor}})
	}
	if len(to) != 1 {
		return invalid(errors.New("a seek takes exactly one of Start, Since, Now and Cursor"))
	}
	if err := checkNames(name); err != nil {
		return err
	}
	return a.do(ctx, &pb.Request{Body: &pb.Request_Seek{Seek: to[0]}})
}

// SkipEvent has a consumer group's pages leave out one event, and list it in FeedPage.Missed. The event stays in its stream.
// A group remembers the latest 256 such events, until a Seek of the whole group.
func (a Admin) SkipEvent(ctx context.Context, group, shard string, seq Seq) error {
	if err := checkNames(shard); err != nil {
		return err
	}
	return a.skip(ctx, &pb.SkipRequest{Group: group, What: &pb.SkipRequest_Event_{Event: &pb.SkipRequest_Event{Shard: shard, Seq: uint64(seq)}}})
}

// SkipTrimmed lets a consumer group go on past the events that have been trimmed so far, as if its consumers had set
// PageOptions.SkipTrimmed. With always, later trims do not stop it either, until a call without.
func (a Admin) SkipTrimmed(ctx context.Context, group string, always bool) error {
	trimmed := pb.SkipRequest_TRIMMED_SO_FAR
	if always {
		trimmed = pb.SkipRequest_TRIMMED_ALWAYS
	}
	return a.skip(ctx, &pb.SkipRequest{Group: group, What: &pb.SkipRequest_Trimmed_{Trimmed: trimmed}})
}

func (a Admin) skip(ctx context.Context, r *pb.SkipRequest) error {
	if err := checkNames(r.GetGroup()); err != nil {
		return err
	}
	return a.do(ctx, &pb.Request{Body: &pb.Request_Skip{Skip: r}})
}

// Peek returns the first event after a share's saved position, or nil if the share has caught up. It moves nothing.
// If trimmed events stop the share, the error is a *TrimmedError. It takes a key that may join the group.
func (a Admin) Peek(ctx context.Context, group string, share int) (*Event, error) {
	if !fitsUint32(share) {
		return nil, invalid(fmt.Errorf("there is no share %d: shares count from 0", share))
	}
	info, err := a.client.Describe(ctx, fmt.Sprintf("%s/%d", group, share))
	if err != nil {
		return nil, err
	}
	for page, err := range a.client.feed(ctx, &pb.FeedRequest{Group: group, Part: uint32(share), Position: info.Cursor, Limit: 1}, false, false, nil) {
		if err != nil {
			return nil, err
		} else if len(page.Events) > 0 {
			return &page.Events[0], nil
		}
	}
	return nil, nil
}
