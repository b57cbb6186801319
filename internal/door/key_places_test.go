package door

import (
	"crypto/sha256"
	"fmt"
	"io"
	"math"
	"net"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/testing/doortest"
)

func TestOneKeyLeavesPlacesForOthersAndLosesItsOwnWhenItIsRevoked(t *testing.T) {
	r := newRig(t)
	r.door.mu.Lock()
	r.door.maxConns = 48
	r.door.serveHTTP = func(c net.Conn) {
		_, _ = fmt.Fprint(c, ShowedKey(WithConn(t.Context(), c), &pb.Key{Id: doortest.KeyID}))
	}
	r.door.mu.Unlock()
	hello := func(h *pb.Hello, answer wire.Type) *client {
		c := r.connect()
		c.send(wire.TypeHello, wire.AppendMessage(nil, h))
		c.expect(answer)
		return c
	}
	has := func(count int) {
		r.until(fmt.Sprint(count, " are left"), func() bool { return len(r.conns()) == count })
	}
	standby := hello(&pb.Hello{Standby: true}, wire.TypeWelcome)
	for held := range 45 {
		if takes := r.door.TakesClients(); takes != (held+connsPerClient <= 45) {
			t.Errorf("beside %d connections of one key, probes hear of room for a client: %v", held, takes)
		}
		r.greet()
	}
	_ = hello(new(pb.Hello), wire.TypeError).Close()
	standby.ask(&pb.Request{})
	standby.expect(wire.TypeError)
	_ = standby.Close()
	overHTTP := r.connect()
	must(io.WriteString(overHTTP, "P"))
	if told := string(must(io.ReadAll(overHTTP))); !strings.Contains(told, "45 of its 48") {
		t.Errorf("the HTTP side was told %q", told)
	}
	has(45)

	r.door.keys.mu.Lock()
	r.door.keys.known[sha256.Sum256([]byte("admin"))] = knownKey{&pb.Key{Id: 1}, math.MaxInt64}
	r.door.keys.mu.Unlock()
	admin := hello(&pb.Hello{Key: "admin"}, wire.TypeWelcome)
	r.servers[0].Out.SendMessage(wire.TypeTopology, &pb.Topology{Term: 1, Leading: true, Serving: true, Members: r.servers.Members(), BarredKeys: []uint64{doortest.KeyID}})
	r.until("the door knows of the revoke", func() bool { return r.door.upstream.Barred(doortest.KeyID) })
	r.pass(0)
	has(1)
	admin.sync()
}
