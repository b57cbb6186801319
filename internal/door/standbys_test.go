package door

import (
	"io"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestStandbysKeepNoClientOutOfAFullDoor(t *testing.T) {
	r := newRig(t)
	r.door.mu.Lock()
	r.door.maxConns = 4
	r.door.mu.Unlock()
	standby := func(answer wire.Type) *client {
		c := r.connect()
		c.send(wire.TypeHello, wire.AppendMessage(nil, &pb.Hello{Standby: true}))
		c.expect(answer)
		return c
	}
	used, idle := standby(wire.TypeWelcome), standby(wire.TypeWelcome)
	r.greet()
	_ = standby(wire.TypeError).Close()
	r.until("the refused one has gone", func() bool { return len(r.conns()) == 3 })
	used.ask(&pb.Request{})
	used.sync()

	r.greet()
	r.greet()
	must(io.ReadAll(idle))
	used.sync()
	late := r.connect()
	late.send(wire.TypeHello, nil)
	late.expect(wire.TypeError)
}
