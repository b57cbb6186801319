package transport

import (
	"crypto/x509"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/version"
)

// Nobody reads an idle connection, so one that a node has closed at its renewal can stay listed for long.
func TestANodeIsDueForRenewalOnlyByItsNewestConnection(t *testing.T) {
	const year = 365 * 24 * time.Hour
	began, dir := time.Now().Add(-year), t.TempDir()
	ca, err := security.NewAuthority(t.TempDir(), "c", began)
	if err != nil {
		t.Fatal(err)
	}
	load := func(id security.Identity, left time.Duration) *security.Node {
		issueErr := ca.Issue(dir, id, nil, began, year+left)
		node, err := security.Load(security.FilesIn(dir), id, clock.System{})
		if err = errors.Join(issueErr, err); err != nil {
			t.Fatal(err)
		}
		return node
	}
	n := New(Config{Cluster: "c", Self: 1, TLS: load(security.Identity{Cluster: "c", Server: 1}, year)})
	defer n.Close()
	n.RefuseExpired(security.ServersTime{AtLeast: time.Now().Unix(), AtMost: time.Now().Unix()})
	for _, left := range []time.Duration{time.Hour, year, time.Hour} {
		id := security.Identity{Cluster: "c", Server: 2}
		load(id, left)
		cert, err := security.ReadCertificate(security.FilesIn(dir).Cert)
		conn, _ := net.Pipe()
		who := &peer{Identity: id, chain: []*x509.Certificate{cert}, remote: conn.RemoteAddr()}
		who.due, who.end = n.config.TLS.Span(who.chain)
		if err = errors.Join(err, n.bars.admit(conn, who)); err != nil {
			t.Fatal(err)
		}
		if reasons := n.ExpiringSoon(); (len(reasons) > 0) != (left < year) {
			t.Errorf("with %v left on the newest connection, the status says %q", left, reasons)
		}
	}
}

func TestAStepOfTheClockIsToldOnlyOnceEveryNodeCanTakeItBack(t *testing.T) {
	wall, dir, id := new(clock.Manual), t.TempDir(), security.Identity{Cluster: "c", Server: 1}
	ca, err := security.NewAuthority(t.TempDir(), "c", wall.Wall())
	if err != nil {
		t.Fatal(err)
	}
	issueErr := ca.Issue(dir, id, nil, wall.Wall(), 1000*time.Hour)
	own, err := security.Load(security.FilesIn(dir), id, wall)
	if err = errors.Join(issueErr, err); err != nil {
		t.Fatal(err)
	}
	n := New(Config{Cluster: "c", Self: 1, TLS: own})
	defer n.Close()
	wall.StepWall(time.Hour)
	n.ExpiredBefore()
	wall.Advance(2 * time.Minute)
	for _, v := range []uint8{version.V7, version.V8} {
		if err := n.Versions().Learn(v, ""); err != nil {
			t.Fatal(err)
		}
		if told := n.ExpiredBefore() == wall.Wall().Unix(); told != (v == version.V8) {
			t.Errorf("at version %d, that the step is told is %v", v, told)
		}
	}
}
