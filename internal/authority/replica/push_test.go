package replica

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// followCall plays a door that passes on one call, which follows the stream "a" from its start.
type followCall struct {
	t      *testing.T
	out    *wire.Outbox
	frames *wire.Reader
}

func (r *rig) follow(k *pb.Key, room uint32) followCall {
	conn := must(r.cfg.Net.Dial(r.ctx, &pb.Member{Id: 1}, transport.Query))
	r.t.Cleanup(func() { conn.Close() })
	c := followCall{r.t, wire.NewOutbox(conn, wire.MaxFrame), wire.NewReader(conn)}
	c.out.SendCall(wire.TypeRequest, 1, &pb.Request{KeyId: k.GetId(), PushBytes: room, Body: &pb.Request_Read{Read: &pb.ReadRequest{Shard: "a", WaitMs: 30_000}}})
	return c
}

func (c followCall) next() *pb.Response {
	_, body, err := c.frames.Next()
	_, body, _ = wire.SplitID(must(body, err))
	resp := new(pb.Response)
	return must(resp, wire.ParseMessage(body, resp))
}

func (c followCall) wantPage(number uint64, data string) {
	c.t.Helper()
	if resp := c.next(); resp.GetPushed() != number || len(resp.GetRead().GetEvents()) != 1 || string(resp.GetRead().GetEvents()[0].GetData()) != data {
		c.t.Fatalf("got %v, and not page %d with %q", resp, number, data)
	}
}

func (c followCall) wantEnd() {
	c.t.Helper()
	if resp := c.next(); resp.GetError().GetMessage() != wire.ErrPushEnded.GetMessage() {
		c.t.Fatalf("got %v, and not the end", resp)
	}
}

func TestFollowersGetPagesUnaskedUntilTheirKeyIsRevoked(t *testing.T) {
	r := startAlone(t)
	l, k := r.acquire("a"), r.createKey(key("reader", pb.Role_ROLE_READ, ""))
	revoked, other := r.follow(k, 1<<20), r.follow(r.root, 1<<20)
	for i, data := range []string{"x", "y", "z"} {
		r.append(l, wire.Seq(i+1), data)
		revoked.wantPage(uint64(i+1), data)
		other.wantPage(uint64(i+1), data)
	}
	r.call(&pb.Request{Body: &pb.Request_RevokeKey{RevokeKey: &pb.RevokeKeyRequest{Id: k.GetId()}}})
	r.append(l, 4, "secret")
	revoked.wantEnd()
	other.wantPage(4, "secret")
	other.out.SendBytes(wire.TypeRequest, 1, nil)
	r.until("nobody follows", func() bool { return r.readers.Tailers.Streams() == 0 })
}

func TestAPageThatWaitedForItsReaderMeetsATrim(t *testing.T) {
	r := startAlone(t)
	l, c := r.acquire("a"), r.follow(r.root, 1)
	r.append(l, 1, "x")
	c.wantPage(1, "x")
	r.append(l, 2, "y")
	r.call(trim("a", 3))
	c.out.SendCall(wire.TypeRequest, 1, &pb.Request{PushBytes: 1 << 20})
	c.wantEnd()
}
