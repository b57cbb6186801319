package nodesim

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/client/identity"
)

// A file that is unlocked while its worker runs is what a successor finds in a cloned VM, in which only the copy has died.
func TestARollCallEndsADeadWorkerButNotALivingOne(t *testing.T) {
	skipWithoutIdentities(t)
	tellWith(t, func(s *setup) { s.Lease = time.Minute }, func(w *world, d dice) {
		ctx := context.Background()
		for _, fault := range []string{"none", "kill", "pause"} {
			config := driftproof.Config{IdentityDir: filepath.Join(w.dir, fault)}
			start := func(name string) (*process, *driftproof.Lease, *os.File) {
				p := w.newProcess(w.newHost(name + "-" + fault))
				c := w.cluster.connect(ctx, p, config)
				l, err := c.Acquire(ctx, name+"/"+fault)
				w.must(err, "acquiring")
				return p, l, c.IdentityFile()
			}
			dying, lost, deadFile := start("dead")
			_, kept, livingFile := start("living")
			leader := w.leader()
			w.sleep(time.Second)
			w.locked(func() { dying.kill(false) })
			w.must(errors.Join(deadFile.Close(), livingFile.Close()), "unlocking the files")

			began, limit := w.now(), 15*time.Second
			successor := w.cluster.connect(ctx, w.observer, config)
			w.locked(func() {
				switch p := leader.process; fault {
				case "kill":
					leader.kill(false)
				case "pause":
					p.pauses++
					w.after(300*time.Millisecond+d.upTo(2*time.Second), func() {
						p.pauses--
						p.resumed.Broadcast()
					})
				default:
					limit = time.Second
				}
			})
			taken, err := successor.Acquire(ctx, lost.Shard())
			w.assert(err == nil && taken.Token() > lost.Token() && w.now()-began < limit, "with the fault %s, the takeover took %v: %v", fault, w.now()-began, err)
			w.sleep(6 * time.Second)
			_, err = kept.Append(nil, []byte("still here"))
			w.must(err, "appending as the worker that lives, with the fault "+fault)
		}
	})
}

func skipWithoutIdentities(t *testing.T) {
	f, err := identity.Create(t.TempDir(), "")
	if err != nil {
		t.Skip(err)
	}
	f.Close()
}
