package holder

import (
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

func TestTinyEventsCountForWhatTheyCostTheServers(t *testing.T) {
	h := newHarness(t)
	l, events := h.acquire("a"), make([][]byte, wire.MaxAppendEvents)
	taken := 0
	for l.Append(0, nil, events) == nil {
		taken++
	}
	h.want("two batches fill the window", taken == 2, taken)
}

// marks notes the mark of each copy.
type marks struct {
	*harness
	sent []wire.ErasureMark
}

func (m *marks) SendAppend(item []byte) {
	m.sent = append(m.sent, wire.MarkOf(item))
	m.harness.SendAppend(item)
}

func TestABatchKeepsTheMarkOfTheErasureBeforeIt(t *testing.T) {
	h := &marks{harness: newHarness(t)}
	h.core.host = h
	l := h.acquire("a")
	var first []wire.Ack
	for _, mark := range []wire.ErasureMark{7, 8, 9} {
		first = append(first, h.send(l, 1)...)
		h.want("the frame", h.core.Frame(wire.TypeCredit, wire.Credit{Bytes: wire.MaxCredit, Mark: mark}.AppendTo(nil)) == nil)
	}
	h.core.Connected()
	h.want("the copies", slices.Equal(h.copies(), first) && slices.Equal(h.sent, []wire.ErasureMark{0, 7, 8, 0, 7, 8}), h.sent)
}
