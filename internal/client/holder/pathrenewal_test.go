package holder

import (
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
)

func (h *pathHarness) RenewOnPath(r *pb.RenewRequest) { h.renewals = append(h.renewals, r) }

// appendFor has an append stored in each 50 ms, and returns the way of each renewal: p for the path, and c for the connection.
func (h *pathHarness) appendFor(l *Lease, d time.Duration, pathRenews bool) (ways string) {
	for ; d > 0; d -= 50 * time.Millisecond {
		h.send(l, 1)
		h.tell(nil, h.datagrams()...)
		h.pass(50 * time.Millisecond)
		for _, r := range h.renewals {
			if ways += "p"; pathRenews {
				update := &pb.SessionUpdate{Version: h.version, HoldMs: uint32(testHold.Milliseconds())}
				h.core.Datagram(7, r.Number, &pb.Response{Body: &pb.Response_Update{Update: update}})
			}
		}
		h.renewals = nil
		for _, r := range takeAll(h.harness, (*pb.Request).GetRenew) {
			ways += "c"
			h.reply(r, testHold)
		}
	}
	h.want("no suspension", h.count(Suspended) == 0)
	return ways
}

func renewingOnPath(t *testing.T) (*pathHarness, *Lease) {
	h, l := withPath(t)
	h.core.InCrowd(true)
	h.core.UseDatagrams(func(*pb.RenewRequest, int) { t.Error("a copy went to another door") })
	return h, l
}

func TestAClientInACrowdRenewsOnItsConnection(t *testing.T) {
	h, l := renewingOnPath(t)
	ways := h.appendFor(l, testLease, true)
	h.want("only the connection", ways == "ccc" || ways == "cccc", ways)
}

func TestANewConnectionGetsTheNextRenewal(t *testing.T) {
	h, l := renewingOnPath(t)
	h.core.Connected()
	h.core.PathOpened(true)
	ways := h.appendFor(l, 50*time.Millisecond, true)
	h.want("one that tells the door where notices go", ways == "c", ways)
}

func TestAClientWithNoConnectionRenewsOnItsPath(t *testing.T) {
	h, l := renewingOnPath(t)
	h.core.Disconnected()
	h.core.PathOpened(false)
	ways := h.appendFor(l, testLease, true)
	h.want("only the path", ways == "ppp" || ways == "pppp", ways)
}

func TestSmallAppendsKeepASessionOnlyWhileNothingNeedsTheConnection(t *testing.T) {
	for _, waiting := range []string{"nothing", "a read", "a large append"} {
		h, l := withPath(t)
		h.core.UseDatagrams(func(r *pb.RenewRequest, _ int) { h.RenewOnPath(r) })
		switch waiting {
		case "a read":
			h.core.Call(&pb.Request{}, 0, func(*pb.Response, error) {})
		case "a large append":
			h.want(waiting, h.acquire("b").Append(0, nil, [][]byte{make([]byte, 4000)}) == nil)
		}
		for end := h.boot.Add(longestBypass + 2*testLease); h.boot < end && l.Held(); h.pass(50 * time.Millisecond) {
			if len(h.asked) > 0 {
				h.asked = nil
				h.core.PathOpened(false)
			}
			h.send(l, 1)
			h.tell(nil, h.datagrams()...)
			for _, r := range h.renewals {
				update := &pb.SessionUpdate{Version: h.version, HoldMs: uint32(testHold.Milliseconds())}
				h.core.Datagram(7, r.Number, &pb.Response{Body: &pb.Response_Update{Update: update}})
			}
			h.renewals = nil
		}
		h.want("held, while the silent connection has "+waiting, l.Held() == (waiting == "nothing"))
	}
}
