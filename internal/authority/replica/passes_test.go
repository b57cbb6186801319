package replica

import (
	"bytes"
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/datagram"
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

// A barred node knows the old ones, and could pose as a door to the clients whose passes come from them.
func TestAServerTellsOnlyTheSecretsOfItsGeneration(t *testing.T) {
	p := loadPassSecrets(disk.NewMem(rand.New(rand.NewPCG(1, 1))), slog.New(slog.DiscardHandler))
	known := p.current()
	p.replace(1)
	p.keep(known)
	p.keep(datagram.NewSecretOf(math.MaxUint64))
	if told := p.all(); len(told) != 1 || datagram.GenerationOf(told[0]) != 1 {
		t.Errorf("after %q, doors are told %q", known, told)
	}
	must(0, p.save())
	for _, secret := range loadPassSecrets(p.fs, p.logger).kept {
		if bytes.Equal(secret, known) {
			t.Errorf("a restart brings %q back", known)
		}
	}
}
