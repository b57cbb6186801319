package replica

import (
	"net"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestAServerBoundsTheQueriesOfAllItsDoorsTogether(t *testing.T) {
	r := startAlone(t)
	session := r.acquire("first").session
	taken := func() int {
		r.queries.mu.Lock()
		defer r.queries.mu.Unlock()
		return r.queries.all
	}
	near, far := net.Pipe()
	defer far.Close()
	go r.serveQueries(near, 0)
	out, frames := wire.NewOutbox(far, maxDoorSend), wire.NewReader(far)
	ask := func(id, number uint64, changes *pb.ChangesRequest) {
		out.SendCall(wire.TypeRequest, id, &pb.Request{KeyId: r.root.GetId(), Caller: number, Body: &pb.Request_Changes{Changes: changes}})
	}
	reply := func() (uint64, *pb.Error) {
		_, body, err := frames.Next()
		id, body, cut := wire.SplitID(body)
		resp := new(pb.Response)
		if err != nil || cut != nil || wire.ParseMessage(body, resp) != nil {
			t.Fatalf("no reply: %v", err)
		}
		return id, resp.GetError()
	}

	// Another door's client has all that is given freely. Here one client waits for more changes than its share.
	r.queries.take(caller{number: 1}, nil, r.queries.most/2)
	const share = 256
	for id := range uint64(share + 1) {
		ask(id+1, 1, &pb.ChangesRequest{Session: session, Have: 1, WaitMs: 60_000})
	}
	if id, failure := reply(); id != share+1 || failure.GetCode() != pb.Code_CODE_UNAVAILABLE || !strings.Contains(failure.GetMessage(), "full of unanswered") {
		t.Fatalf("the first reply is to call %d, and has the error %v", id, failure)
	}
	ask(1000, 2, &pb.ChangesRequest{Session: session})
	if id, failure := reply(); id != 1000 || failure != nil {
		t.Fatalf("for another client, the reply to call %d has the error %v", id, failure)
	}
	_ = far.Close()
	r.until("the door's places are free", func() bool { return taken() == r.queries.most/2 })
}

func TestAServerWithLittleMemoryTakesFewerQueries(t *testing.T) {
	for memory, want := range map[uint64]int{1 << 30: 32_767, 2 << 30: 65_535, 6 << 30: 196_608, 64 << 30: 196_608} {
		p, taken := queryPlaces{most: placesIn(memory)}, 0
		for p.take(caller{number: uint64(taken + 1)}, nil, 1) {
			taken++
		}
		if taken != want {
			t.Errorf("with %d GiB, a server takes %d reads, want %d", memory>>30, taken, want)
		}
	}
}
