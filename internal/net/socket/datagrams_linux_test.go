package socket

import (
	"net"
	"testing"
	"time"
)

func TestADatagramIsAnsweredFromTheAddressThatWasAsked(t *testing.T) {
	d, err := ListenDatagrams(&net.TCPAddr{IP: net.IPv4zero})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	go func() {
		if _, from, err := d.Receive(make([]byte, 16)); err == nil {
			from.Send([]byte("pong"))
		}
	}()
	// By its routes, the system would answer from 127.0.0.1, which a connected socket does not take.
	client, err := net.DialUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)},
		&net.UDPAddr{IP: net.IPv4(127, 0, 0, 2), Port: d.conn.LocalAddr().(*net.UDPAddr).Port})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	_ = client.SetDeadline(time.Now().Add(time.Minute))
	_, _ = client.Write([]byte("ping"))
	answer := make([]byte, 16)
	if n, err := client.Read(answer); string(answer[:n]) != "pong" {
		t.Fatalf("got %q, %v", answer[:n], err)
	}
}
