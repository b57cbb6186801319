package door

import (
	"net"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/testing/doortest"
)

func TestStuckConnectionsTogetherHoldABoundedAmountAndStopNobody(t *testing.T) {
	var unread unreadPages
	var ends []net.Conn
	connect := func() (*wire.Outbox, net.Conn) {
		near, far := net.Pipe()
		ends = append(ends, far)
		return wire.NewOutbox(near, maxUnread), far
	}
	page, held := make([]byte, 1<<20), 0
	for range 400 {
		out, _ := connect()
		for range 4 {
			unread.send(out, 1, page)
		}
		unread.recount()
		held += out.Unwritten()
	}
	if held > maxAllUnread+2*len(page) || !unread.isShort() {
		t.Errorf("stuck connections hold %d MiB", held>>20)
	}

	out, healthy := connect()
	unread.send(out, 1, page[:smallPageBytes])
	if _, body, err := wire.NewReader(healthy).Next(); len(body) < smallPageBytes {
		t.Errorf("a connection that reads got %q: %v", body, err)
	}

	for _, far := range ends {
		_ = far.Close()
	}
	doortest.Until(t, "nothing is counted", func() bool {
		unread.recount()
		return unread.bytes.Load() == 0
	})
}

func TestAConnectionThatIsBehindGetsItsRenewalConfirmedWithFewerChanges(t *testing.T) {
	var unread unreadPages
	near, far := net.Pipe()
	defer far.Close()
	unread.bytes.Store(maxAllUnread)
	update := &pb.SessionUpdate{Version: 4096, HoldMs: 9000}
	for v := range update.Version {
		update.Changes = append(update.Changes, &pb.Change{Version: v + 1, Shard: "the-name-of-a-shard"})
	}
	unread.send(wire.NewOutbox(near, maxUnread), 1, wire.AppendMessage(nil, &pb.Response{Body: &pb.Response_Update{Update: update}}))
	_, frame, _ := wire.NewReader(far).Next()
	_, coded, _ := wire.SplitID(frame)
	resp := new(pb.Response)
	must(0, wire.ParseMessage(coded, resp))
	got := resp.GetUpdate()
	if update.Changes = update.Changes[:len(got.GetChanges())]; len(coded) > 2*smallPage || len(update.Changes) == 0 || !proto.Equal(got, update) {
		t.Errorf("the client got %v", resp)
	}
}
