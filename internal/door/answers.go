package door

import (
	"github.com/driftproof/driftproof/internal/door/bundler"
	"github.com/driftproof/driftproof/internal/net/wire"
)

// connOutlet takes the answers to appends that came on connections.
type connOutlet struct{}

// flushShare is how many connections one goroutine writes to. Each write takes some 10 µs.
const flushShare = 12

// Deliver implements bundler.Outlet.
func (connOutlet) Deliver(answers []bundler.Answer) {
	deliver(answers, func(a *bundler.Answer) *wire.Outbox {
		out := a.To.(*conn).out
		out.Stage(wire.TypeCredit, a.Credit.AppendTo)
		if a.Held > 0 {
			out.Stage(wire.TypeHeld, func(b []byte) []byte { return wire.AppendHeld(b, a.Held) })
		}
		out.Stage(wire.TypeAcks, a.AppendAcks)
		return out
	})
}

// deliver stages each answer on its connection, and then writes them.
func deliver(answers []bundler.Answer, stage func(*bundler.Answer) *wire.Outbox) {
	var staged [flushShare]*wire.Outbox
	for i := range answers {
		if i > 0 && i%flushShare == 0 {
			go flush(staged)
			clear(staged[:])
		}
		staged[i%flushShare] = stage(&answers[i])
	}
	flush(staged)
}

func flush(staged [flushShare]*wire.Outbox) {
	for _, out := range staged {
		if out != nil {
			out.Flush()
		}
	}
}
