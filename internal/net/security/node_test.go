package security

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/testing/knownbug"
)

const year = 365 * 24 * time.Hour

var epoch = new(clock.Manual).Wall()

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

type testNode struct {
	*Node
	dir   string
	clock *clock.Manual
}

// start issues a year's certificate at epoch+issued, and loads it with the wall clock at epoch+wall.
func start(t *testing.T, ca *Authority, id Identity, issued, wall time.Duration) testNode {
	n := testNode{dir: t.TempDir(), clock: new(clock.Manual)}
	n.clock.StepWall(wall)
	check(t, ca.Issue(n.dir, id, []string{"localhost"}, epoch.Add(issued), year))
	n.Node = must(Load(FilesIn(n.dir), id, n.clock))
	return n
}

// hear has most servers say that it is epoch+at. Their certificates end with the node's own.
func (n testNode) hear(at time.Duration) {
	n.Hear(ServersTime{epoch.Add(at).Unix(), epoch.Add(at).Unix(), true}, n.Expires())
}

// accepts reports why the server refuses the client's certificate. The client checks nothing.
func accepts(server, client testNode) error {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	far, near := must(net.Dial("tcp", l.Addr().String())), must(l.Accept())
	defer far.Close()
	defer near.Close()
	config := client.PeerTLS()
	config.VerifyConnection = nil
	go func() { _ = tls.Client(far, config).Handshake() }()
	return tls.Server(near, server.PeerTLS()).Handshake()
}

var one, two = Identity{"c", 1}, Identity{"c", 2}

func TestPeersMustShareCAAndCluster(t *testing.T) {
	ca, other := must(NewAuthority(t.TempDir(), "c", epoch)), must(NewAuthority(t.TempDir(), "c", epoch))
	server := start(t, ca, one, 0, 0)
	check(t, accepts(server, start(t, ca, two, 0, 0)), accepts(server, start(t, ca, Identity{"c", 0}, 0, 0)))
	if accepts(server, start(t, other, two, 0, 0)) == nil {
		t.Error("accepted another CA's certificate")
	}
	if accepts(server, start(t, ca, Identity{"d", 2}, 0, 0)) == nil {
		t.Error("accepted another cluster's certificate")
	}
}

func TestWrongWallClock(t *testing.T) {
	const month = year / 12
	for _, c := range []struct {
		name string
		// When the two certificates were issued, the wall clock at the start, and a later step.
		own, peer, wall, step time.Duration
		accepted              bool
	}{
		{"stepped far ahead", 0, 0, 0, 50 * year, true},
		{"stepped far back", 0, 0, 0, -50 * year, true},
		{"started far ahead", 0, 0, 50 * year, 0, true},
		{"started far back", 0, month, -50 * year, 0, true},
		{"stepped ahead, past the peer's earlier end", 6 * month, 0, 7 * month, year, true},
		{"started ahead, past the peer's earlier end", 6 * month, 0, 50 * year, 0, true},
		{"started ahead, the peer expired before ours began", 2 * year, 0, 50 * year, 0, false},
		{"true clock, the peer has expired", 6 * month, 0, 13 * month, 0, false},
		{"stepped back, the peer expired before ours began", 2 * year, 0, 2 * year, -18 * month, false},
		{"started back, the peer expired before ours began", 2 * year, 0, month, 0, false},
	} {
		ca := must(NewAuthority(t.TempDir(), "c", epoch))
		server := start(t, ca, one, c.own, c.wall)
		server.clock.StepWall(c.step)
		if err := accepts(server, start(t, ca, two, c.peer, 0)); (err == nil) != c.accepted {
			t.Errorf("%s: got %v, want accepted = %v", c.name, err, c.accepted)
		}
	}
}

func TestTheCAsCertificateMayBeNewerThanTheNodes(t *testing.T) {
	ca := must(NewAuthority(t.TempDir(), "c", epoch))
	n := start(t, ca, one, 0, year/2)
	renewed := *ca.cert
	renewed.NotBefore = epoch.Add(year / 4)
	der := must(x509.CreateCertificate(rand.Reader, &renewed, &renewed, ca.cert.PublicKey, ca.key))
	check(t, WriteFile(FilesIn(n.dir).CA, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})))
	if _, err := Load(FilesIn(n.dir), one, n.clock); err != nil {
		t.Error(err)
	}
}

func TestANodeExpiresWithItsCA(t *testing.T) {
	ca := must(NewAuthority(t.TempDir(), "c", epoch))
	n := start(t, ca, one, 0, 0)
	shorter := *ca.cert
	shorter.NotAfter = epoch.Add(year / 4)
	der := must(x509.CreateCertificate(rand.Reader, &shorter, &shorter, ca.cert.PublicKey, ca.key))
	check(t, WriteFile(FilesIn(n.dir).CA, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})))
	if must(n.Reload()); !n.Expires().Equal(shorter.NotAfter) {
		t.Errorf("it expires at %v, and its CA at %v", n.Expires(), shorter.NotAfter)
	}
	n.clock.StepWall(year / 2)
	n.Node = must(Load(FilesIn(n.dir), one, n.clock))
	check(t, accepts(n, start(t, ca, two, 0, 0)))
}

func TestAnExpiredCertificateDoesNotReplaceAGoodOne(t *testing.T) {
	ca := must(NewAuthority(t.TempDir(), "c", epoch))
	n := start(t, ca, one, 0, year/2)
	check(t, ca.Renew(n.dir, epoch, year/4))
	if changed, err := n.Reload(); changed || err == nil {
		t.Errorf("the reload gave %v, %v", changed, err)
	}
}

func TestANewCertificateWaitsUntilItHasBegun(t *testing.T) {
	for name, begin := range map[string]func(testNode){
		"by its own clock": func(n testNode) { n.clock.StepWall(year / 2) },
		"for most servers": func(n testNode) { n.hear(year / 2) },
	} {
		ca := must(NewAuthority(t.TempDir(), "c", epoch))
		n := start(t, ca, one, 0, 0)
		check(t, ca.Renew(n.dir, epoch.Add(year/2), year))
		if changed, err := n.Reload(); changed || err == nil {
			t.Errorf("before it had begun, the reload gave %v, %v", changed, err)
		}
		begin(n)
		if changed, err := n.Reload(); !changed {
			t.Errorf("it has begun %s, and was not loaded: %v", name, err)
		}
	}
}

// The node's certificate was issued while all clocks were years ahead, and they have since been put right.
func TestARenewalEndsAWrongTimeAtWhichTheOldCertificateIsValid(t *testing.T) {
	ca := must(NewAuthority(t.TempDir(), "c", epoch))
	n := start(t, ca, one, 3*year, 0)
	n.hear(3 * year)
	check(t, ca.Renew(n.dir, epoch, year))
	if _, err := n.Reload(); err != nil || n.Agreed().After(epoch) {
		t.Errorf("the reload gave %v, and the agreed time is %v", err, n.Agreed())
	}
}

func TestAClockThatIsBehindLoadsNoExpiredCertificate(t *testing.T) {
	ca := must(NewAuthority(t.TempDir(), "c", epoch))
	n := start(t, ca, one, 0, 0)
	n.hear(year / 2)
	check(t, ca.Renew(n.dir, epoch, year/4))
	if changed, err := n.Reload(); changed || err == nil {
		t.Errorf("the reload gave %v, %v", changed, err)
	}
}

func TestASavedTimeCountsOnlyWholeAndUnderItsCertificate(t *testing.T) {
	ca := must(NewAuthority(t.TempDir(), "c", epoch))
	n := start(t, ca, one, 0, 0)
	n.hear(2 * year)
	saved, floor := n.SavedTimes()
	restored := func(saved []byte) bool {
		again := must(Load(n.files, one, n.clock))
		again.RestoreTimes(saved, floor)
		return again.Agreed().After(epoch)
	}
	for i := range saved {
		damaged := slices.Clone(saved)
		if damaged[i] ^= 1; restored(damaged) || restored(saved[:i]) {
			t.Errorf("it took a time that was damaged or cut at byte %d", i)
		}
	}
	if !restored(saved) {
		t.Error("it did not take the time")
	}
	if check(t, ca.Renew(n.dir, epoch, year)); restored(saved) {
		t.Error("it took the time under a new certificate")
	}
}

func TestKnownBugTwoCAsWithOneSerialNumberShareARevocation(t *testing.T) {
	of := func(issuer string) uint64 {
		return Holder(Identity{Cluster: "c"}, &x509.Certificate{SerialNumber: big.NewInt(0x1000), RawIssuer: []byte(issuer), AuthorityKeyId: []byte(issuer)})
	}
	knownbug.Expect(t, of("old") == of("new"), "a new CA's gateway is barred for the serial number of an old CA's")
}

func TestReplacingTheCA(t *testing.T) {
	old := must(NewAuthority(t.TempDir(), "c", epoch))
	a, b, leftBehind := start(t, old, one, 0, 0), start(t, old, two, 0, 0), start(t, old, two, 0, 0)
	ca := must(old.Replace(epoch))
	for _, step := range []func(dir string) error{
		ca.Trust,
		func(dir string) error { return ca.Renew(dir, epoch, year) },
		func(dir string) error { return errors.Join(ca.Signed(dir), ca.DropOlder(), ca.Trust(dir)) },
	} {
		for _, n := range []testNode{a, b} { // one at a time, as files reach machines
			check(t, step(n.dir))
			if !must(n.Reload()) {
				t.Fatal("the reload saw no change")
			}
			check(t, accepts(a, b), accepts(b, a))
		}
	}
	if accepts(a, leftBehind) == nil || ca.Signed(leftBehind.dir) == nil {
		t.Error("the old CA is still trusted")
	}
}

func TestBadFilesKeepTheOldCertificate(t *testing.T) {
	ca := must(NewAuthority(t.TempDir(), "c", epoch))
	peer := start(t, ca, two, 0, 0)
	for want, spoil := range map[string]func(dir string) error{
		"not a certificate and its key": func(dir string) error { return WriteFile(FilesIn(dir).Key, must(os.ReadFile(peer.files.Key))) },
		"no PEM certificate":            func(dir string) error { return WriteFile(FilesIn(dir).CA, nil) },
		"no such file":                  func(dir string) error { return os.Remove(FilesIn(dir).Cert) },
		"but this node is server 1":     func(dir string) error { return ca.Issue(dir, two, nil, epoch, year) },
		"unknown authority":             must(NewAuthority(t.TempDir(), "c", epoch)).Trust,
	} {
		n := start(t, ca, one, 0, 0)
		check(t, spoil(n.dir))
		if _, err := n.Reload(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		check(t, accepts(n, peer), accepts(peer, n))
	}
}

func TestFilesMayComeFromAWindowsEditor(t *testing.T) {
	dir := t.TempDir()
	n := start(t, must(NewAuthority(dir, "c", epoch)), one, 0, 0)
	for _, file := range []string{n.files.Cert, n.files.Key, n.files.CA, FilesIn(dir).CA, dir + "/" + caKeyFile} {
		check(t, WriteFile(file, []byte("\uFEFF"+strings.ReplaceAll(string(must(os.ReadFile(file))), "\n", "\r\n"))))
	}
	ca, err := LoadAuthority(dir)
	check(t, err)
	_, err = n.Reload()
	check(t, err, accepts(n, start(t, ca, two, 0, 0)))
}

// The peer's certificate ended in month 12. It is month 18, and the server has booted with its clock a year behind, and has heard no other.
func TestKnownBugAClockThatIsBehindAcceptsAnExpiredCertificate(t *testing.T) {
	ca := must(NewAuthority(t.TempDir(), "c", epoch))
	knownbug.Expect(t, accepts(start(t, ca, one, year*3/4, year/2), start(t, ca, two, 0, 0)) == nil, "a node whose clock is behind accepts an expired certificate")
}

func TestJoinedCAFilesMayEachHaveAByteOrderMark(t *testing.T) {
	first, second := must(NewAuthority(t.TempDir(), "c", epoch)), must(NewAuthority(t.TempDir(), "c", epoch))
	a, b := start(t, first, one, 0, 0), start(t, second, two, 0, 0)
	check(t, WriteFile(a.files.CA, fmt.Appendf(nil, "\uFEFF%s\uFEFF%s", must(os.ReadFile(a.files.CA)), must(os.ReadFile(b.files.CA)))))
	_, err := a.Reload()
	check(t, err, accepts(a, b))
}

func TestANewCertificateMustKeepTheNamesThatClientsDial(t *testing.T) {
	ca := must(NewAuthority(t.TempDir(), "c", epoch))
	for _, c := range []struct {
		door, old, next string
		loads           bool
	}{
		{"db1:7400", "db1 localhost", "db2 localhost", false},
		{"10.0.0.1:7400", "10.0.0.1 localhost", "localhost", false},
		{"db1:7400", "balancer", "", false},
		{"db1:7400", "10.0.0.9", "other", false},
		{"db1:7400", "db1 balancer", "db1", true},
		{"db1.test:7400", "db1.test", "*.test", true},
		{"db1:7400", "*.test", "*.test other", true},
		{"db1:7400", "balancer", "db1", true},
		{"db1:7400", "", "", true},
		{"", "store1", "", true}, // a storage node has no clients
	} {
		dir := t.TempDir()
		check(t, ca.Issue(dir, one, strings.Fields(c.old), epoch, year))
		n := must(Load(FilesIn(dir), one, new(clock.Manual)))
		n.ServesClientsAt(c.door)
		check(t, ca.Issue(dir, one, strings.Fields(c.next), epoch, year))
		if changed, err := n.Reload(); changed != c.loads || err != nil && !strings.Contains(err.Error(), "clients would refuse") {
			t.Errorf("%+v gives %v and %v", c, changed, err)
		}
	}
}
