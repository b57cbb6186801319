package inbox

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestARetryThatBeganWithTheLatestEventIsCompared(t *testing.T) {
	const sumAtMark = 77
	call := []wire.Message{{Data: []byte("99")}, {Data: []byte("100")}, {Data: []byte("101")}}
	from := Mark{Epoch: 1, Number: 100, Sum: sumAtMark}.MovedTo(99)
	send := func(in *pb.Inbox) error {
		to, err := Skip(in, Producer{}, from, call)
		if err == nil {
			var compared bool
			if compared, err = Compared(in, from, to); err == nil && !compared {
				t.Errorf("the repeats below %d are not compared", in.GetNext())
			}
		}
		return err
	}
	if err := send(&pb.Inbox{Epoch: 1, Next: 100, LastSum: sum(call[0]), RunningSum: sumAtMark}); err != nil {
		t.Fatal(err)
	}
	stored := &pb.Inbox{Epoch: 1, Next: 102, LastSum: sum(call[2]), RunningSum: sumAtMark + added(100, call[1:]),
		LastPublish: 100, SumBeforeLast: sumAtMark, EventBeforeLast: sum(call[0])}
	if err := send(stored); err != nil {
		t.Fatal(err)
	}
	for i, m := range call {
		if call[i].Data = []byte("another"); pb.CodeOf(send(stored)) != pb.Code_CODE_CONFLICT {
			t.Errorf("another event passes for %s", m.Data)
		}
		call[i] = m
	}
}
