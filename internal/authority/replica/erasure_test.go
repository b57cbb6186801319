package replica

import (
	"bytes"
	"context"
	"testing"

	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// eraseAndCut returns the index of a new erasure, after its second cut.
func (r *rig) eraseAndCut() uint64 {
	erasure := r.call(&pb.Request{Body: &pb.Request_Erase{Erase: &pb.EraseRequest{}}}).GetErasure().GetIndex()
	r.until("the second cut", func() bool { return r.layout.Load().GetErasureCut() == erasure })
	return erasure
}

// sendSecret plays a door that knows of the given erasure. It returns the frames that the door gets.
func (r *rig) sendSecret(l lease, erasure uint64) *wire.Reader {
	conn := must(r.cfg.Net.Dial(r.ctx, r.cfg.Seeds[0], transport.Link))
	context.AfterFunc(r.ctx, func() { _ = conn.Close() })
	out, frames := wire.NewOutbox(conn, 1<<20), wire.NewReader(conn)
	out.SendMessage(wire.TypeLinkHello, &pb.LinkHello{})
	var builder wire.BundleBuilder
	builder.Add(&wire.Append{Shard: wire.ShardID(l.grant.ShardId), Token: wire.Token(l.grant.Token), Seq: 1, Count: 1}, []byte("\x06secret"))
	late := builder.Finish(nil, 7)
	wire.MarkErasure(late, erasure)
	out.Send(wire.TypeBundle, func(b []byte) []byte { return append(wire.AppendID(b, r.raft.Load().Term), late...) })
	return frames
}

func wantTurnedBack(t *testing.T, frames *wire.Reader) {
	for {
		kind, body, err := frames.Next()
		if must(0, err); kind != wire.TypeResults {
			continue
		}
		if want := append(wire.AppendID(nil, 7), byte(wire.Busy)); !bytes.Equal(body, want) {
			t.Fatalf("the answer is %v, not %v", body, want)
		}
		return
	}
}

func TestABundleThatWaitsForTheLogIsTurnedBackByAnErasure(t *testing.T) {
	r := startAlone(t)
	l := r.acquire("a")
	r.commits.Free(r.commits.Term(), wire.KindAppends, -1<<30) // so the log seems full for good
	frames := r.sendSecret(l, 0)
	r.until("the bundle waits", func() bool {
		unapplied, _ := r.commits.Backlog()
		return unapplied > 1<<30
	})
	r.eraseAndCut()
	wantTurnedBack(t, frames)
}

func TestABundleFromBeforeAnErasureStaysOutOfTheLog(t *testing.T) {
	r := startAlone(t)
	l := r.acquire("a")
	wantTurnedBack(t, r.sendSecret(l, r.eraseAndCut()-1))
	if status := r.append(l, 1, "wanted"); status != wire.Stored {
		t.Fatalf("a new append is %v", status)
	}
	for index := range r.node.Status().Last + 1 {
		if entry, _ := r.node.ReadEntry(index, nil); bytes.Contains(entry, []byte("secret")) {
			t.Errorf("entry %d has the late event", index)
		}
	}
}

func TestScreeningTakesABarrierOnlyForAStatusOrAnotherErasure(t *testing.T) {
	r := startAlone(t)
	l := r.acquire("a")
	r.append(l, 1, "secret")
	r.call(trim("a", 2))
	erasure := r.eraseAndCut()
	noBarrier, cancel := context.WithCancel(r.ctx)
	cancel()
	screen := func(ctx context.Context, seq wire.Seq, erasure uint64) ([]byte, error) {
		var heads wire.BundleBuilder
		heads.Add(&wire.Append{Shard: wire.ShardID(l.grant.ShardId), Token: wire.Token(l.grant.Token), Seq: seq, Count: 1}, nil)
		resp, err := asked{Replica: r.Replica, ctx: ctx}.screen(heads.AppendHeads(nil), erasure)
		return resp.GetScreened(), err
	}
	if got, err := screen(noBarrier, 2, erasure); err != nil || got[0] != 0 {
		t.Errorf("a new append gets %v, %v", got, err)
	}
	if got, err := screen(r.ctx, 1, erasure); err != nil || got[0] == 0 {
		t.Errorf("an erased append gets %v, %v", got, err)
	}
	for _, c := range [][2]uint64{{1, erasure}, {2, erasure + 1}, {2, 0}} {
		if _, err := screen(noBarrier, wire.Seq(c[0]), c[1]); err == nil {
			t.Errorf("number %d was screened for erasure %d without a barrier", c[0], c[1])
		}
	}
}
