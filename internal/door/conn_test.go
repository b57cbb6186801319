package door

import (
	"net"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
)

func TestANewConnectionIsNotStalledDuringItsFirstWrite(t *testing.T) {
	r := newRig(t)
	r.pass(frameBeats)
	for range 100 { // the check nearly always comes before the writer has begun
		near, far := net.Pipe()
		c := newConn(r.door, near)
		c.out.SendBytes(wire.TypeReply, 1, nil)
		c.dropIfStalled(r.door.beats.Load())
		if _, err := far.Read(make([]byte, 1)); err != nil {
			t.Fatalf("the door dropped it: %v", err)
		}
		_ = far.Close()
	}
}
