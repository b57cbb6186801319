package holder

import (
	"errors"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/client/chooser"
	"github.com/driftproof/driftproof/internal/pb"
)

// download asks for a page whose pieces come at these gaps. It moves whenever the door counts as silent, and starts again.
func (h *harness) download(gaps []time.Duration) (moves, copies int) {
	h.core.Call(&pb.Request{Body: &pb.Request_Read{Read: &pb.ReadRequest{}}}, 0, func(*pb.Response, error) {})
	for piece := 0; piece < len(gaps) && moves < 20; piece++ {
		for end := h.boot.Add(gaps[piece]); h.boot < end && h.core.doors.Door() != chooser.Silent; {
			h.pass(time.Millisecond)
		}
		if h.core.doors.Door() == chooser.Silent {
			h.core.Connected()
			moves, piece = moves+1, -1
		} else {
			h.core.doors.Carrying()
		}
	}
	return moves, len(takeAll(h, (*pb.Request).GetRead))
}

func evenGaps(n int, gap time.Duration) (gaps []time.Duration) {
	for range n {
		gaps = append(gaps, gap)
	}
	return gaps
}

func TestAPageOnASlowLinkArrives(t *testing.T) {
	for name, c := range map[string]struct {
		gaps     []time.Duration
		maxMoves int
	}{
		"in bursts":            {evenGaps(80, 262*time.Millisecond), 0},
		"with one lost packet": {append(evenGaps(20, 100*time.Millisecond), time.Second, time.Millisecond), 0},
		"with a late start":    {evenGaps(20, time.Second), 4},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.session.Abort(errors.New("this client only reads"))
			moves, copies := h.download(c.gaps)
			h.want("few moves", moves <= c.maxMoves, moves)
			h.want("one request on each connection", copies == moves+1, copies)
		})
	}
}
