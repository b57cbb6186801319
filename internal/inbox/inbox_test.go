package inbox

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func FuzzPublish(f *testing.F) {
	f.Add("scans.log", "parcel-17", []byte("in"), uint32(7))
	f.Add(IssueID(3, 1<<63), "", []byte{}, uint32(0))
	f.Fuzz(func(t *testing.T, id, subject string, data []byte, partitions uint32) {
		_, _ = ParseHead(data)
		_, _ = ParseMark(id)
		from, err := ParseID(id)
		messages := []wire.Message{{Subject: subject, Data: data}, {Data: data}}
		if err != nil || wire.CheckMessages(nil, messages) != nil {
			return
		}
		var a wire.Append
		coded, after := NewCoder(&pb.Inbox{Partitions: partitions, KeyId: 9, Shape: 5, Epoch: 2}, from).Code(nil, 0, Mark{2, 4, 7}, messages)
		if parsed, err := ParseMark(after.String()); err != nil || parsed != after {
			t.Fatalf("the mark %v reads back as %v, %v", after, parsed, err)
		}
		_, events, _, err := wire.ParseTagged(coded, &a)
		if err != nil || a.CheckEvents(events) != nil {
			t.Fatalf("a door would refuse the publish: %v, %v", err, a.CheckEvents(events))
		}
		s, _ := a.Save()
		var opening Opening
		if from.Birth == 0 {
			opening = openingOf(4, messages)
		}
		if h, ok := ParseHead(s.Cursor); !ok || s.Number != 4 || h != (Head{9, from, 5, sum(messages[0]), sum(messages[1]), 2, 7, after.Sum - 7, opening, Repeats{}}) {
			t.Fatalf("the publish reads back as %+v with %+v", s, h)
		}
	})
}
