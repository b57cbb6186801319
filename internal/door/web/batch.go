package web

import (
	"fmt"

	"github.com/driftproof/driftproof/internal/door"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// readBatch fills in what the door needs of a batch. The door checks the limits.
func readBatch(to *door.Batch, session *pb.Session, b *pb.Batch) error {
	to.Append = wire.Append{Secret: wire.Secret(session.GetSecret()), Shard: wire.ShardID(b.GetShardId()),
		Token: wire.Token(b.GetToken()), Seq: wire.Seq(b.GetSeq()), Cursor: b.GetCursor()}
	to.Events, to.Save = b.GetEvents(), b.GetSave()
	refuse := func(why string) error { return pb.Errorf(pb.Code_CODE_INVALID, "%s", why) }
	switch {
	case b.ShardId == nil || b.GetToken() == 0 || b.GetSeq() == 0:
		return refuse("an append needs the shard_id and token of its grant, and as seq the stream's next number")
	case to.Save == 0 && len(to.Events) == 0 && len(to.Cursor) > 0, to.Save == 0 && len(b.GetParts()) > 0:
		return refuse("a batch with parts, or with only a cursor, is a save: number it in `save`, from 1 under each token")
	case to.Save != 0 && len(to.Events) > 0:
		return refuse("a save has no `events`: leave out `save`, or for a block put the events in `parts`")
	case to.Save > wire.MaxSave:
		return refuse("a save's number is below 2^53")
	}
	if len(b.GetSubjects()) > 0 {
		var err error
		if to.Messages, err = wire.Messages(to.Events, b.GetSubjects()); err != nil {
			return err
		}
		to.Events = nil
	}
	for _, p := range b.GetParts() {
		if p.PoolIndex == nil || len(p.GetEvents()) == 0 {
			return refuse("each part needs a pool_index and at least one event")
		}
		if err := wire.CheckPaired(p.GetEvents(), p.GetSubjects()); err != nil {
			return err
		}
		for i, e := range p.GetEvents() {
			item := wire.Item{Shard: int(p.GetPoolIndex()), Data: e}
			if len(p.GetSubjects()) > 0 {
				item.Subject = p.GetSubjects()[i]
			}
			to.Items = append(to.Items, item)
		}
	}
	return nil
}

func appendError(b *door.Batch) error {
	if b.Status == wire.Stored {
		return nil
	}
	number := fmt.Sprint("number ", b.Seq)
	if b.Save != 0 {
		number = fmt.Sprint("save ", b.Save, " at ", number)
	}
	switch b.Status {
	case wire.OutOfOrder:
		return pb.Errorf(pb.Code_CODE_OUT_OF_ORDER, "the batch before %s has not arrived: send them again, in order", number)
	case wire.Fenced:
		return pb.Errorf(pb.Code_CODE_FENCED, "token %d is not this session's live grant of the shard, or the session belongs to another key: stop writing, and call Settle to learn what was stored", b.Token)
	case wire.Conflict:
		return pb.Errorf(pb.Code_CODE_CONFLICT, "%s already belongs to another batch: this one was not stored", number)
	case wire.Repeated:
		return pb.Errorf(pb.Code_CODE_TRIMMED, "token %d has stored a batch at %s, but it is trimmed or too old to be compared with this one: "+
			"nothing was stored now, and if you sent only this batch with that number, it is the one", b.Token, number)
	case wire.Misplaced:
		return pb.Errorf(pb.Code_CODE_INVALID, "a block takes only saves, whose parts are for its own shards, and no other lease takes parts: this batch was not stored")
	case wire.CursorRequired:
		return pb.Errorf(pb.Code_CODE_INVALID, "the stream has a cursor, so every append must carry one: this one was not stored")
	}
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the append was pushed back (%v): send it again unchanged", b.Status)
}
