package door

import (
	"github.com/cespare/xxhash/v2"

	"github.com/driftproof/driftproof/internal/door/bundler"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// check says why the batch is not valid.
func (b *Batch) check() (err error) {
	switch {
	case b.Save != 0:
		err = wire.CheckSave(b.Cursor, b.Items)
	case len(b.Messages) > 0:
		err = wire.CheckMessages(b.Cursor, b.Messages)
	default:
		err = wire.CheckAppend(b.Cursor, b.Events)
	}
	if err != nil {
		return pb.Errorf(pb.Code_CODE_INVALID, "%v", err)
	}
	return nil
}

// code makes t the batch as the log takes it. It appends the coded events to buf, which it returns.
func (b *Batch) code(t *bundler.Tagged, buf []byte, binding wire.Binding) []byte {
	start := len(buf)
	for _, e := range b.Events {
		buf = wire.AppendEvent(buf, e)
	}
	for _, m := range b.Messages {
		buf = wire.AppendAbout(buf, m.Subject, m.Data)
	}
	for _, item := range b.Items {
		buf = wire.AppendAbout(buf, item.Subject, item.Data)
	}
	t.Append, t.Coded = b.Append, buf[start:]
	t.Secret, t.Count = b.Secret.Bound(binding), uint32(len(b.Events)+len(b.Messages))
	if b.Save != 0 {
		// The sum covers the events and the rest of the head.
		s := wire.Save{Number: b.Save, Next: b.Seq, Cursor: b.Cursor, Sum: xxhash.Sum64(t.Coded)}
		head := s.Head(nil, b.Items)
		s.Sum = xxhash.Sum64(head.Cursor)
		head = s.Head(head.Cursor[:0], b.Items)
		t.Seq, t.Cursor, b.sum = head.Seq, head.Cursor, s.Sum
	}
	return buf
}
