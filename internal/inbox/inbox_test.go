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
		from, err := ParseID(id)
		messages := []wire.Message{{Subject: subject, Data: data}, {Data: data}}
		if err != nil || wire.CheckMessages(nil, messages) != nil {
			return
		}
		var a wire.Append
		_, events, _, err := wire.ParseTagged(NewCoder(&pb.Inbox{Partitions: partitions, KeyId: 9, Shape: 5}, from).Code(nil, 0, 4, messages), &a)
		if err != nil || a.CheckEvents(events) != nil {
			t.Fatalf("a door would refuse the publish: %v, %v", err, a.CheckEvents(events))
		}
		s, _ := a.Save()
		if h, ok := ParseHead(s.Cursor); !ok || s.Number != 4 || h != (Head{9, from, 5, sum(messages[0]), sum(messages[1])}) {
			t.Fatalf("the publish reads back as %+v with %+v", s, h)
		}
	})
}
