package door

import (
	"context"
	"net"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// They would count as the load of workers, for which new ones are kept waiting.
func TestADoorRefusesTheSessionsOfAKeyThatCannotWrite(t *testing.T) {
	r := newRig(t)
	for _, req := range []*pb.Request{
		{Body: &pb.Request_Renew{Renew: &pb.RenewRequest{Session: &pb.Session{Secret: 1}}}},
		{Body: &pb.Request_OpenSession{OpenSession: &pb.OpenSessionRequest{Secret: 1}}},
	} {
		answers := make(chan pb.Code, 1)
		r.door.handle(caller{}, &pb.Key{Id: 9, Role: pb.Role_ROLE_MONITOR}, req, func(response []byte) { answers <- wire.CodeOf(response) })
		if len(answers) == 0 || <-answers != pb.Code_CODE_DENIED {
			t.Errorf("the door has passed on %v", req)
		}
	}
}

// opens reports whether a new pass of a key gets a path.
func (r *pathRig) opens(keyID uint64) bool {
	var given pb.Response
	coded, _ := r.door.passes.Refresh(nil, keyID, &datagram.Permit{Binding: wire.Binding(keyID)}, 0)
	near, far := net.Pipe()
	sender := datagram.NewSender(datagram.Config{Dial: func(context.Context, string) (net.Conn, error) { return near, nil }, Clock: new(clock.Manual)})
	defer sender.Close()
	sender.SetPass(must(&given, wire.ParseMessage(coded, &given)).GetPass())
	defer sender.Open(r.addr, r).Close()
	packet := make([]byte, datagram.MaxSize)
	must(far.Read(packet))
	o := must(r.door.passes.Opening(packet))
	return len(r.door.openPaths(map[datagram.Ticket]opening{o.Ticket: {Opening: o}}, datagram.NewKey())) > 0
}

func TestOneKeyLeavesPathsForOthers(t *testing.T) {
	r, _ := newPathRig(t)
	const free = 32
	r.door.paths.mu.Lock()
	r.door.paths.byHandle = append(r.door.paths.byHandle, make([]*path, maxPaths-1-free)...)
	r.door.paths.mu.Unlock()
	for round := range 2 {
		opened := 0
		for r.opens(7) {
			opened++
		}
		if other := r.opens(8); opened != free*15/16 || !other {
			t.Fatalf("in round %d one key got %d of %d paths, and another's opening gave %v", round, opened, free, other)
		}
		r.door.paths.mu.Lock()
		for _, p := range r.door.paths.byTicket {
			if p.keyID != 0 {
				r.door.removePath(p)
			}
		}
		r.door.paths.mu.Unlock()
	}
}

func TestAKeyThatComesOnlyByDatagramIsInTheMetrics(t *testing.T) {
	r, _ := newPathRigOf(t, 7)
	r.pass(expireBeats)
	r.arrive(r.request(1), 1)
	registry := prometheus.NewRegistry()
	registry.MustRegister(r.door.Metrics())
	for _, family := range must(registry.Gather()) {
		if strings.HasSuffix(family.GetName(), "door_key_bytes_total") && strings.Contains(family.String(), `"7"`) {
			return
		}
	}
	t.Error("no series has the key's id")
}
