package replica

import (
	"bytes"
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

func TestASecretOfPassesIsSavedOnceTheDiskHasRoom(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	fs := disk.NewMem(rand.New(rand.NewPCG(1, 1)))
	fs.SetFull(true)
	p := loadPassSecrets(fs, slog.New(slog.DiscardHandler))
	go p.keepSaving(ctx, clock.System{})
	waiter := rig{t: t, ctx: ctx}
	waiter.until("the next try", func() bool { return len(p.changed) == 0 })
	fs.SetFull(false)
	waiter.until("it is saved", func() bool {
		text, _ := disk.ReadFile(fs, passesFile)
		return bytes.Contains(text, p.own)
	})
}

func TestARestartedServerDropsOutdatedSecretsInTime(t *testing.T) {
	fs, quiet := disk.NewMem(rand.New(rand.NewPCG(1, 1))), slog.New(slog.DiscardHandler)
	known := loadPassSecrets(fs, quiet).own
	for _, kept := range []bool{true, false} {
		p := loadPassSecrets(fs, quiet)
		p.replace(1)
		for range 70 {
			p.age(true)
		}
		if err := p.save(); err != nil || kept != slices.ContainsFunc(p.all(), func(s []byte) bool { return bytes.Equal(s, known) }) {
			t.Fatalf("after %q, doors are told %q: %v", known, p.all(), err)
		}
	}
}

// A barred node knows the old one, and could pose as a door to the clients whose passes come from it.
func TestANewPassSecretFollowsABar(t *testing.T) {
	r := startAlone(t)
	known := r.passes.current()
	if _, err := r.try(r.root, &pb.Request{Body: &pb.Request_Member{Member: &pb.MemberRequest{Action: pb.MemberRequest_ACTION_REVOKE_CERTIFICATE, Member: &pb.Member{Id: 99}}}}); err != nil {
		t.Fatal(err)
	}
	r.until("there is a new secret", func() bool { return !bytes.Equal(r.passes.current(), known) && len(r.passes.all()) > 0 })
	isTold := func() bool {
		return slices.ContainsFunc(r.passes.all(), func(s []byte) bool { return bytes.Equal(s, known) })
	}
	if !isTold() {
		t.Fatal("a door that restarts would refuse the old passes at once")
	}
	r.until("the old secret is gone", func() bool {
		r.beats.Add(int64(datagram.OutdatedFor / beat))
		return !isTold()
	})
	r.passes.keep(known)
	r.passes.keep(datagram.NewSecretOf(math.MaxUint64))
	if told := r.passes.all(); len(told) != 1 || datagram.GenerationOf(told[0]) <= datagram.GenerationOf(known) {
		t.Errorf("after %q, doors are told %q", known, told)
	}
}
