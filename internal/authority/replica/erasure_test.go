package replica

import (
	"bytes"
	"testing"

	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestABundleFromBeforeAnErasureStaysOutOfTheLog(t *testing.T) {
	r := startAlone(t)
	l := r.acquire("a")
	erasure := r.call(&pb.Request{Body: &pb.Request_Erase{Erase: &pb.EraseRequest{}}}).GetErasure().GetIndex()
	r.until("the second cut", func() bool { return r.layout.Load().GetErasureCut() == erasure })

	conn := must(r.cfg.Net.Dial(r.ctx, r.cfg.Seeds[0], transport.Link))
	defer conn.Close()
	out, frames := wire.NewOutbox(conn, 1<<20), wire.NewReader(conn)
	out.SendMessage(wire.TypeLinkHello, &pb.LinkHello{})
	var builder wire.BundleBuilder
	builder.Add(&wire.Append{Shard: wire.ShardID(l.grant.ShardId), Token: wire.Token(l.grant.Token), Seq: 1, Count: 1}, []byte("\x06secret"))
	late := builder.Finish(nil, 7)
	wire.MarkErasure(late, erasure-1)
	out.Send(wire.TypeBundle, func(b []byte) []byte { return append(wire.AppendID(b, r.raft.Load().Term), late...) })
	for {
		kind, body, err := frames.Next()
		if must(0, err); kind != wire.TypeResults {
			continue
		}
		if want := append(wire.AppendID(nil, 7), byte(wire.Busy)); !bytes.Equal(body, want) {
			t.Fatalf("the answer is %v, not %v", body, want)
		}
		break
	}
	if status := r.append(l, 1, "wanted"); status != wire.Stored {
		t.Fatalf("a new append is %v", status)
	}
	for index := range r.node.Status().Last + 1 {
		if entry, _ := r.node.ReadEntry(index, nil); bytes.Contains(entry, []byte("secret")) {
			t.Errorf("entry %d has the late event", index)
		}
	}
}
