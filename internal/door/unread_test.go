package door

import (
	"net"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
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
