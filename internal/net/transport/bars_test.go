package transport

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestDroppingACAClosesTheConnectionsThatRestOnIt(t *testing.T) {
	old, dir, self := must(security.NewAuthority(t.TempDir(), "c", time.Now())), t.TempDir(), security.Identity{Cluster: "c", Server: 1}
	stolen := t.TempDir()
	must(0, old.Issue(stolen, security.Identity{Cluster: "c", Server: 2}, nil, time.Now(), time.Hour))
	ca := must(old.Replace(time.Now()))
	must(0, ca.Trust(stolen))
	must(0, ca.Issue(dir, self, nil, time.Now(), time.Hour))
	own := must(security.Load(security.FilesIn(dir), self, clock.System{}))
	one, addr := serve(t, Config{Cluster: "c", Self: 1, TLS: own})
	thief, thiefAddr := serve(t, Config{Cluster: "c", Self: 2, TLS: must(security.Load(security.FilesIn(stolen), security.Identity{Cluster: "c", Server: 2}, clock.System{}))})
	renewed, _ := serve(t, Config{Cluster: "c", Self: 3, TLS: certified(t, ca, 3)})
	outdated := []net.Conn{must(thief.Dial(t.Context(), at(1, addr), Link)), must(one.Dial(t.Context(), at(2, thiefAddr), Link))}
	sound := must(renewed.Dial(t.Context(), at(1, addr), Link))

	must(0, ca.DropOlder())
	must(0, ca.Trust(dir))
	must(own.Reload())
	defer time.AfterFunc(20*time.Second, func() {
		t.Error("a connection with a certificate of the dropped CA is still open")
		thief.Close()
	}).Stop()
	for _, conn := range outdated {
		_, _ = io.Copy(io.Discard, conn)
	}
	must(sound.Write([]byte("x")))
	must(io.ReadFull(sound, make([]byte, 2)))
}
