package door

import (
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestAFullDoorSaysSoAndIdleConnectionsCannotKeepAProbeOut(t *testing.T) {
	r := newRig(t)
	r.door.mu.Lock()
	r.door.maxConns = 2
	r.door.serveHTTP = func(c net.Conn) { _, _ = io.WriteString(c, Full(WithConn(t.Context(), c)).Error()) }
	r.door.mu.Unlock()
	leaving, staying := r.greet(), r.greet()
	for range 300 {
		r.connect()
	}

	probe := r.connect()
	must(io.WriteString(probe, "GET /livez"))
	if answer := string(must(io.ReadAll(probe))); !strings.Contains(answer, "at its limit of 2") {
		t.Errorf("the HTTP side was told %q", answer)
	}
	late, refusal := r.connect(), new(pb.Error)
	late.send(wire.TypeHello, nil)
	if err := wire.ParseMessage(late.expect(wire.TypeError), refusal); err != nil || !strings.Contains(refusal.Error(), "at its limit of 2") {
		t.Errorf("a client was told %v, %v", refusal, err)
	}

	staying.sync()
	_ = leaving.Close()
	r.until("there is room", func() bool {
		r.door.mu.Lock()
		defer r.door.mu.Unlock()
		return len(r.door.conns)-len(r.door.overflow) == 1
	})
	r.greet()
}

func TestAHandshakeWaitsForItsTurnAndIsDroppedIfItsClientHasLeft(t *testing.T) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	errHadTurn := errors.New("it had its turn")
	h := newHandshakes(clock.System{}, handshakeShare)
	turns := h.turns
	config := pacedTLS(&tls.Config{MinVersion: tls.VersionTLS13, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		if len(turns) == 0 {
			return nil, errors.New("it ran without a turn")
		}
		return nil, errHadTurn
	}})
	for leaves, want := range map[bool]error{false: errHadTurn, true: net.ErrClosed} {
		far, near := must(net.Dial("tcp", l.Addr().String())), must(l.Accept())
		client := tls.Client(hangsUp{far, leaves}, &tls.Config{MinVersion: tls.VersionTLS13, ServerName: "door"})
		if leaves {
			_ = client.Handshake()
		} else {
			go client.Handshake() //nolint:errcheck // the door's side is judged
		}
		if err := tls.Server(&pacedConn{Conn: near, handshakes: h}, config).Handshake(); !errors.Is(err, want) || len(turns) > 0 {
			t.Errorf("got %v and not %v, with %d turns still held", err, want, len(turns))
		}
		_, _ = far.Close(), near.Close()
	}
}

// hangsUp closes the connection instead of reading, if it leaves.
type hangsUp struct {
	net.Conn
	leaves bool
}

func (c hangsUp) Read(p []byte) (int, error) {
	if c.leaves {
		_ = c.Close()
	}
	return c.Conn.Read(p)
}

func TestConnectionsThatShowNoKeyGiveWayAtAFullDoor(t *testing.T) {
	r := newRig(t)
	served := make(chan struct{})
	r.door.mu.Lock()
	r.door.maxConns = 3
	r.door.serveHTTP = func(c net.Conn) {
		first := make([]byte, 1)
		if must(c.Read(first)); first[0] == 'P' {
			_ = ShowedKey(WithConn(t.Context(), c), nil)
		}
		served <- struct{}{}
		_, _ = io.Copy(c, c)
	}
	r.door.mu.Unlock()
	var keyed *client
	for _, method := range []string{"P", "G", "G"} {
		c := r.connect()
		must(io.WriteString(c, method))
		<-served
		keyed = cmp.Or(keyed, c)
	}
	r.greet()
	r.greet()
	must(io.WriteString(keyed, "x"))
	must(keyed.Read(make([]byte, 1)))
	late := r.connect()
	late.send(wire.TypeHello, nil)
	late.expect(wire.TypeError)
}

func TestSilentConnectionsCannotFillADoor(t *testing.T) {
	for name, places := range map[string]int{"many give way at once": 2 * fewKeyless, "a few give way after a moment": 4} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.door.mu.Lock()
			r.door.maxConns = places
			r.door.mu.Unlock()
			staying := r.greet()
			for range places - 1 {
				r.connect()
			}
			r.until("the door is full", func() bool { return len(r.conns()) == places })
			if places <= fewKeyless {
				r.pass(newBeats)
			}
			r.greet().sync()
			staying.sync()
		})
	}
}
