package replica

import (
	"crypto/rand"
	"sync"
	"testing"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// recoverAt gives the state an epoch that keeps the log only through an index, as if the entries since had been lost.
func (r *rig) recoverAt(fork uint64) {
	var chain epoch.Chain
	must(r.view(func(m *state.Machine) error {
		chain = m.Epochs().With(&pb.Epoch{Id: 2, Fork: fork, Committed: fork, Vouches: []uint64{9}})
		return nil
	}))
	h := &pb.History{Epochs: chain, BegunWith: &pb.Recovery{KeepAllKeys: true}}
	must(0, r.submit(r.ctx, r.raft.Load(), &pb.Request{Body: &pb.Request_BeginEpoch{BeginEpoch: h}}))
}

func (r *rig) lastApplied() uint64 { return must(r.view(func(*state.Machine) error { return nil })) }

type writerThat func()

func (w writerThat) Write(b []byte) (int, error) {
	w()
	return len(b), nil
}

func TestABackupThatARecoveryOvertakesFails(t *testing.T) {
	r := startAlone(t)
	l, noise := r.acquire("a"), make([]byte, wire.MaxEventBytes)
	for seq := range wire.Seq(4) { // more than the buffers on the way hold
		_, _ = rand.Read(noise)
		r.append(l, 1+seq, string(noise))
	}
	err := r.backUp(writerThat(sync.OnceFunc(func() { r.recoverAt(r.lastApplied()) })))
	if err == nil {
		t.Errorf("the backup gave %v", err)
	}
}

func TestAnEarlyPageIsNotConfirmedPastAFork(t *testing.T) {
	r := startAlone(t)
	l := r.acquire("a")
	fork := r.lastApplied()
	r.append(l, 1, "lost")
	id := r.call(&pb.Request{Body: feed(&pb.FeedRequest{}).Body, Packed: true, Early: true}).GetPacked().GetEarlyId()
	r.recoverAt(fork)
	if _, err := r.try(r.root, &pb.Request{Body: &pb.Request_ConfirmPage{ConfirmPage: id}}); err == nil || id == 0 {
		t.Errorf("the page %d was confirmed", id)
	}
}
