package door

import (
	"github.com/driftproof/driftproof/internal/door/bundler"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/prefetch"
)

// connOutlet takes the answers to appends that came on connections.
type connOutlet struct{}

// flushShare is how many connections one goroutine writes to. Each write takes some 10 µs.
const flushShare = 12

// Deliver implements bundler.Outlet.
func (connOutlet) Deliver(answers []bundler.Answer) {
	deliver(answers, func(s bundler.Sender) *conn { return s.(*conn) }, func(a *bundler.Answer, out *wire.Outbox) {
		out.Stage(wire.TypeCredit, a.Credit.AppendTo)
		if a.Held > 0 {
			out.Stage(wire.TypeHeld, func(b []byte) []byte { return wire.AppendHeld(b, a.Held) })
		}
		out.Stage(wire.TypeAcks, a.AppendAcks)
	})
}

// deliver stages each answer on its connection, and then writes them.
func deliver(answers []bundler.Answer, to func(bundler.Sender) *conn, stage func(*bundler.Answer, *wire.Outbox)) {
	for len(answers) > 0 {
		var share [flushShare]*conn
		n := min(len(answers), flushShare)
		for i := range n {
			share[i] = to(answers[i].To)
			prefetch.Of(share[i].out).Fetch()
			prefetch.Of(&share[i].writing).Fetch()
		}
		for _, c := range share[:n] {
			c.out.Prefetch()
		}
		for i, c := range share[:n] {
			stage(&answers[i], c.out)
		}
		if answers = answers[n:]; len(answers) > 0 {
			go flush(share, n)
		} else {
			flush(share, n)
		}
	}
}

func flush(share [flushShare]*conn, n int) {
	for _, c := range share[:n] {
		c.writing.Fetch()
		c.out.Flush()
	}
}
