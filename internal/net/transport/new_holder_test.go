package transport

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestAGatewayReconnectsWhenItsHolderChanges(t *testing.T) {
	dir, id := t.TempDir(), security.Identity{Cluster: "c"}
	ca, err := security.NewAuthority(t.TempDir(), id.Cluster, time.Now())
	if err = errors.Join(err, ca.Issue(dir, id, nil, time.Now(), time.Hour)); err != nil {
		t.Fatal(err)
	}
	own, err := security.Load(security.FilesIn(dir), id, clock.System{})
	n := New(Config{Cluster: id.Cluster, TLS: own})
	defer n.Close()
	near, far := net.Pipe()
	err = errors.Join(err, n.bars.admit(near, &peer{}), ca.Issue(dir, id, nil, time.Now(), time.Hour), far.SetDeadline(time.Now().Add(20*time.Second)))
	if _, failed := own.Reload(); errors.Join(err, failed) != nil {
		t.Fatal(err, failed)
	}
	if _, err := far.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the connection that was made with the earlier certificate stays open: %v", err)
	}
}
