package inbox

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/testing/knownbug"
)

// The first try compared event 99 as the inbox's latest. Once that try is stored, the inbox has no checksum of it.
func TestKnownBugARetryThatBeginsBeforeItsMarkGetsAConflict(t *testing.T) {
	const sumAtMark = 77
	call := []wire.Message{{Data: []byte("99")}, {Data: []byte("100")}, {Data: []byte("101")}}
	from := Mark{Epoch: 1, Number: 100, Sum: sumAtMark}.MovedTo(99)
	send := func(in *pb.Inbox) error {
		to, err := Skip(in, Producer{}, from, call)
		if err == nil {
			_, err = Compared(in, from, to)
		}
		return err
	}
	if err := send(&pb.Inbox{Epoch: 1, Next: 100, LastSum: sum(call[0]), RunningSum: sumAtMark}); err != nil {
		t.Fatal(err)
	}
	err := send(&pb.Inbox{Epoch: 1, Next: 102, LastSum: sum(call[2]), RunningSum: sumAtMark + added(100, call[1:]), LastPublish: 100, SumBeforeLast: sumAtMark})
	knownbug.Expect(t, pb.CodeOf(err) == pb.Code_CODE_CONFLICT, "the retry of a stored call gets a conflict")
}
