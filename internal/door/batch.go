package door

import (
	"github.com/cespare/xxhash/v2"

	"github.com/driftproof/driftproof/internal/door/bundler"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// check says which limit the batch is past, if any.
func (b *Batch) check() (err error) {
	if b.Save != 0 {
		err = wire.CheckSave(b.Cursor, b.Items)
	} else {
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
	for _, item := range b.Items {
		buf = wire.AppendEvent(buf, item.Data)
	}
	t.Append, t.Coded = b.Append, buf[start:]
	t.Secret, t.Count = b.Secret.Bound(binding), uint32(len(b.Events))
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
