package local

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"testing"
)

// connectFrom makes an outgoing connection from an address, as if the kernel had chosen its port.
func connectFrom(t *testing.T, from string) error {
	l, err := net.Listen("tcp", addr(0))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = l.Close() })
	dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.MustParseAddrPort(from))}
	conn, err := dialer.Dial("tcp", l.Addr().String())
	if err == nil {
		_ = conn.(*net.TCPConn).SetLinger(0) // so that the port is free again at once
		t.Cleanup(func() { _ = conn.Close() })
	}
	return err
}

func openOne(t *testing.T) *Cluster {
	c, err := Open(Config{Dir: t.TempDir(), Servers: 1})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c
}

func TestOnlyAListenerGetsThePortsOfANodeThatIsDown(t *testing.T) {
	c := openOne(t)
	if _, err := c.AddServer(); err != nil {
		t.Fatal(err)
	}
	for _, n := range c.Servers {
		for _, a := range []string{n.Door, n.Peer} {
			if err := connectFrom(t, a); !errors.Is(err, syscall.EADDRINUSE) {
				t.Fatalf("a connection from %s: %v", a, err)
			}
			l, err := net.Listen("tcp", a)
			if err != nil {
				t.Fatal(err)
			}
			_ = l.Close()
		}
	}
}

func TestAPortThatAConnectionHasIsNotFree(t *testing.T) {
	port := openOne(t).port
	for tries := 1; ; tries++ {
		err := connectFrom(t, addr(port+1))
		if err == nil {
			break
		} else if !errors.Is(err, syscall.EADDRINUSE) || tries == 20 {
			t.Fatal(err)
		}
		port = openOne(t).port // an earlier cluster's closed connections still have that one
	}
	if _, err := Open(Config{Dir: t.TempDir(), Servers: 2, Port: port}); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("got %v", err)
	}
}
