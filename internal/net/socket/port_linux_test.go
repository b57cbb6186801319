package socket

import (
	"fmt"
	"net"
	"testing"
	"time"
)

// By its routes the system would answer 127.0.0.2 from 127.0.0.1, which a connected socket does not take.
func TestEachDatagramIsAnsweredFromTheAddressThatWasAsked(t *testing.T) {
	for listen, asked := range map[string]string{"0.0.0.0": "127.0.0.2", "127.0.0.2": "127.0.0.2", "127.0.0.1": "127.0.0.1"} {
		t.Run(listen, func(t *testing.T) {
			p, err := ListenDatagrams(&net.TCPAddr{IP: net.ParseIP(listen)})
			if err != nil {
				t.Fatal(err)
			}
			client, err := net.DialUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)},
				&net.UDPAddr{IP: net.ParseIP(asked), Port: p.(*port).sockets[0].LocalAddr().(*net.UDPAddr).Port})
			if err != nil {
				t.Fatal(err)
			}
			defer client.Close()
			const sent = BatchSize + 10
			for i := range sent {
				_, _ = fmt.Fprint(client, i)
			}

			poller, served := NewPoller(PollerConfig{Period: time.Millisecond, AfterRound: func() {}}), make(chan struct{})
			go func() {
				defer close(served)
				p.Serve(poller, func(bool) PacketReader { return p.Send })
			}()
			_ = client.SetDeadline(time.Now().Add(time.Minute))
			answers, answer := map[string]bool{}, make([]byte, 16)
			for len(answers) < sent {
				n, err := client.Read(answer)
				if err != nil || answers[string(answer[:n])] {
					t.Fatalf("after %d answers came %q, %v", len(answers), answer[:n], err)
				}
				answers[string(answer[:n])] = true
			}
			p.Close()
			<-served
			poller.Close()
		})
	}
}
