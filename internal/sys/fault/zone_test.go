package fault

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/socket"
)

const roundTrip = 40 * time.Millisecond

// inZone returns a process in one of two zones. The port is in zone 1.
func inZone(t *testing.T, zone int, listening net.Addr) (*Control, *Injector) {
	if runtime.GOOS != "linux" {
		t.Skip("needs all of 127.0.0.0/8")
	}
	return newInjector(t, Options{Zone: &Zone{
		Number: zone, Source: netip.AddrFrom4([4]byte{127, byte(1 + zone), 0, 1}), RoundTrip: roundTrip,
		Sources: []netip.Prefix{netip.MustParsePrefix("127.1.0.0/16"), netip.MustParsePrefix("127.2.0.0/16")},
		Ports:   map[uint16]int{netip.MustParseAddrPort(listening.String()).Port(): 1},
	}})
}

func acrossZones(t *testing.T, from int) (caller, callee *Control, near, far net.Conn) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	caller, dialling := inZone(t, from, l.Addr())
	callee, accepting := inZone(t, 1, l.Addr())
	near = must(dialling.Dial(t.Context(), socket.TCP{}, l.Addr().String(), Servers))
	far = accepting.Conn(socket.Wrap(must(l.Accept())), Clients)
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return caller, callee, near, far
}

func TestEachWayBetweenZonesTakesHalfTheRoundTripAndIsCounted(t *testing.T) {
	caller, callee, near, far := acrossZones(t, 0)
	for _, way := range [][2]net.Conn{{near, far}, {far, near}, {near, far}} {
		began := time.Now()
		if socket.WriteNow(way[0], []byte("ab")) != 2 || must(way[0].Write([]byte("c"))) != 1 {
			t.Fatal("a write fell short")
		}
		if wantText(t, way[1], "abc"); time.Since(began) < roundTrip/2 {
			t.Errorf("it took only %v", time.Since(began))
		}
	}
	if caller.CrossZoneBytes() != 6 || callee.CrossZoneBytes() != 3 {
		t.Errorf("counted %d and %d bytes, want 6 and 3", caller.CrossZoneBytes(), callee.CrossZoneBytes())
	}
}

func TestACutBetweenZonesSparesThoseWithinOne(t *testing.T) {
	caller, callee, near, far := acrossZones(t, 1)
	caller.SetNetwork(Network{CutTo: 0xff, CutFrom: 0xff})
	must(near.Write([]byte("near")))
	if wantText(t, far, "near"); caller.CrossZoneBytes()+callee.CrossZoneBytes() != 0 {
		t.Error("bytes within a zone were counted")
	}

	caller, _, near, far = acrossZones(t, 0)
	caller.SetNetwork(Network{CutTo: 0b10})
	must(near.Write([]byte("far")))
	must(far.Write([]byte("back")))
	wantText(t, near, "back")
	wantSilence(t, far)
	caller.SetNetwork(Network{})
	wantText(t, far, "far")
}

func TestAWriterInAnotherZoneLearnsThatTheConnectionBroke(t *testing.T) {
	_, _, near, far := acrossZones(t, 0)
	_ = far.Close()
	for err := error(nil); err == nil; time.Sleep(time.Millisecond) {
		_, err = near.Write([]byte("x"))
	}
}

func TestFaultsReachAConnectionThatAPollerReads(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has the poller")
	}
	control, near, far := pair(t)
	poller := socket.NewPoller(socket.PollerConfig{AfterRound: func() {}})
	defer poller.Close()
	defer near.Close()
	got, put := net.Pipe()
	ended := make(chan error, 1)
	if !poller.Take(near, func(bool) bool {
		if _, err := io.Copy(put, near); !errors.Is(err, socket.ErrDrained) && len(ended) == 0 {
			ended <- err
		}
		return false
	}) {
		t.Fatal("the poller did not take it")
	}
	must(far.Write([]byte("calm")))
	wantText(t, got, "calm")

	control.SetNetwork(Network{CutIn: Servers})
	must(far.Write([]byte("cut")))
	wantSilence(t, got)
	control.SetNetwork(Network{})
	wantText(t, got, "cut")

	control.SetNetwork(Network{Delay: roundTrip})
	began := time.Now()
	must(far.Write([]byte("slow")))
	if wantText(t, got, "slow"); time.Since(began) < roundTrip {
		t.Errorf("it took only %v", time.Since(began))
	}

	control.SetNetwork(Network{CutIn: Servers, CutOut: Servers})
	_ = near.Close()
	if err := <-ended; !errors.Is(err, net.ErrClosed) {
		t.Errorf("after a close in a partition, the reader got %v", err)
	}
}

// udpPair returns a client's socket in zone 0, and a door's in that zone or the next.
func udpPair(t *testing.T, apart bool) (*Control, net.Conn, *net.UDPConn) {
	door := must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	_ = door.SetReadBuffer(1 << 20)
	control, inj := inZone(t, map[bool]int{true: 0, false: 1}[apart], door.LocalAddr())
	client := must(inj.Datagrams(func() (net.Conn, error) { return net.Dial("udp", door.LocalAddr().String()) }, Servers))
	t.Cleanup(func() { _, _ = client.Close(), door.Close() })
	return control, client, door
}

func receive(t *testing.T, door *net.UDPConn) (string, net.Addr) {
	t.Helper()
	packet := make([]byte, 2000)
	n, from, err := door.ReadFrom(packet)
	if err != nil {
		t.Fatal(err)
	}
	return string(packet[:n]), from
}

func TestDatagramsTakeTheSameTimeBetweenZones(t *testing.T) {
	control, client, door := udpPair(t, true)
	began := time.Now()
	must(client.Write([]byte("ping")))
	_, from := receive(t, door)
	there := time.Now()
	must(door.WriteTo([]byte("pong!"), from))
	if wantText(t, client, "pong!"); min(there.Sub(began), time.Since(there)) < roundTrip/2 || control.CrossZoneBytes() != 9 {
		t.Errorf("it took %v and %v, and %d bytes were counted", there.Sub(began), time.Since(there), control.CrossZoneBytes())
	}
	_ = client.SetReadDeadline(time.Now())
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read past its deadline gave %v", err)
	}
}

func TestDatagramsAboveTheMTUOrOnABlockedPathAreLost(t *testing.T) {
	control, client, door := udpPair(t, false)
	fits := make([]byte, 1280-ipv4Headers)
	control.SetUDP(UDP{Loss: 1})
	must(client.Write([]byte("blocked")))
	control.SetUDP(UDP{MTU: 1280})
	must(client.Write(append(fits, 0)))
	must(client.Write(fits))
	got, from := receive(t, door)
	must(door.WriteTo(append(fits, 0), from))
	must(door.WriteTo(fits, from))
	if back := must(client.Read(make([]byte, 2000))); len(got) != len(fits) || back != len(fits) {
		t.Errorf("the first to arrive had %d bytes, and the first answer %d", len(got), back)
	}
}

func TestAShareOfDatagramsIsLostOrHeldUp(t *testing.T) {
	control, client, _ := udpPair(t, false)
	control.SetUDP(UDP{Loss: 0.01, Reorder: 0.1})
	var lost, late int
	for i := range 200_000 {
		if delay, passes := client.(*datagrams).fate(100, i%2 == 0); !passes {
			lost++
		} else if delay == ReorderBy {
			late++
		}
	}
	if lost < 1600 || lost > 2400 || late < 18_500 || late > 21_000 { // nine standard deviations
		t.Errorf("of 200,000, %d were lost and %d held up", lost, late)
	}
}

func TestARebindingLosesWhatIsSentToTheOldAddress(t *testing.T) {
	control, client, door := udpPair(t, false)
	control.SetUDP(UDP{RebindEvery: time.Millisecond})
	answer := make(chan string)
	go func() {
		packet := make([]byte, 10)
		answer <- string(packet[:must(client.Read(packet))])
	}()
	must(client.Write([]byte("1")))
	_, old := receive(t, door)
	time.Sleep(2 * time.Millisecond)
	must(client.Write([]byte("2")))
	_, fresh := receive(t, door)
	must(door.WriteTo([]byte("old"), old))
	must(door.WriteTo([]byte("new"), fresh))
	if got := <-answer; got != "new" {
		t.Errorf("the client moved from %v to %v, and got %q", old, fresh, got)
	}
}

// handing is a socket that hands over what arrives.
type handing struct {
	net.Conn
	take func([]byte)
}

func (h *handing) Notify(take func([]byte)) { h.take = take }

func TestDatagramsThatAreHandedOverMeetTheSameFaults(t *testing.T) {
	control, plain, _ := udpPair(t, true)
	under, got := &handing{Conn: plain}, make(chan string, 2)
	client := must(plain.(*datagrams).inj.Datagrams(func() (net.Conn, error) { return under, nil }, Servers))
	client.(notifier).Notify(func(packet []byte) { got <- string(packet) })
	control.SetNetwork(Network{CutIn: Servers})
	under.take([]byte("cut"))
	control.SetNetwork(Network{})
	began, packet := time.Now(), []byte("far")
	under.take(packet)
	clear(packet)
	if first := <-got; first != "far" || time.Since(began) < roundTrip/2 {
		t.Errorf("%q came after %v", first, time.Since(began))
	}
}
