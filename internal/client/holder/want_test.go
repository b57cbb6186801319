package holder

import (
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

// queue has the session take so many places in one queue, each with a command of its own.
func (h *harness) queue(n int) (wants []*Want) {
	for i := range n {
		wants = append(wants, h.session.Acquire("a", true, nil))
		r := take(h, (*pb.Request).GetAcquire)
		h.want("only a further place is asked for as one", r.GetAcquire().GetFurther() == (i > 0))
		h.reply(r, 0)
	}
	return wants
}

func TestARefusalGoesToThePlaceThatItMeans(t *testing.T) {
	for code, refused := range map[pb.Code]int{pb.Code_CODE_UNAVAILABLE: 1, pb.Code_CODE_INVALID: 0} {
		h := newHarness(t)
		wants := append(h.queue(1), h.session.Acquire("a", true, nil))
		refusal := h.change(pb.Change_KIND_REFUSED, "a", 0)
		refusal.Error = &pb.Error{Code: code}
		h.reply(take(h, (*pb.Request).GetAcquire), 0, refusal)
		h.want("a full queue refuses the latest, and a pool the first", h.events[len(h.events)-1].Want == wants[refused], code)
	}
}

func TestWithdrawalsThatCrossAGrantTakeOnlyTheirOwnPlaces(t *testing.T) {
	h := newHarness(t)
	wants := h.queue(4)
	for _, i := range []int{2, 0, 1} {
		wants[i].Cancel()
	}
	r := take(h, (*pb.Request).GetRelease)
	h.want("each is counted from the back", slices.Equal(r.GetRelease().GetPlacesBehind(), []uint32{1, 2, 1}), r)
	h.reply(r, 0, h.change(pb.Change_KIND_GRANTED, "a", 1), h.change(pb.Change_KIND_WITHDRAWN, "a", 0), h.change(pb.Change_KIND_WITHDRAWN, "a", 0))
	h.want("the first place's grant is given to nobody", h.count(Granted) == 0)
	h.reply(take(h, (*pb.Request).GetRelease), 0, h.change(pb.Change_KIND_GRANTED, "a", 2))
	h.want("the last place gets the next", h.count(Granted) == 1 && h.events[len(h.events)-1].Want == wants[3])
}

func TestEveryWaiterOfASessionTakesItsPlaceAtOnce(t *testing.T) {
	const waiters = 1000
	h := newHarness(t)
	for range waiters {
		h.session.Acquire("a", true, nil)
	}
	asked := len(take(h, (*pb.Request).GetAcquire).GetAcquire().GetShards())
	h.want("the places that are asked for", asked == waiters, asked)
}
