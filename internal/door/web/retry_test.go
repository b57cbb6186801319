package web

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/version"
)

// machineDoor puts the servers' own state machine behind a publisher. It applies some publishes twice, as a failover does.
type machineDoor struct {
	t       *testing.T
	machine *state.Machine
	index   uint64
	random  *rand.Rand
}

func (d *machineDoor) apply(entry []byte) (out state.Outcome) {
	d.index++
	if err := d.machine.Apply(d.index, entry, &out); err != nil {
		d.t.Fatal(err)
	}
	return out
}

func (d *machineDoor) Call(_ context.Context, _ *pb.Key, r *pb.Request) (*pb.Response, error) {
	return d.machine.Query(r), nil
}

func (*machineDoor) Version() uint8 { return version.Newest }

func (d *machineDoor) Publish(_ context.Context, _ *pb.Key, item []byte) (wire.Status, error) {
	var a wire.Append
	var bundle wire.BundleBuilder
	_, _, _, err := wire.ParseTagged(item, &a)
	bundle.Add(&a, nil)
	entry := bundle.Finish(nil, 0)
	if d.random.IntN(4) == 0 {
		d.apply(entry)
	}
	return d.apply(entry).Statuses[0], err
}

// markless is one producer's callers, with a model of what the inbox has.
type markless struct {
	publisher
	id string
	// next is the first number that the inbox lacks. The last call that stored events began at began, and its new ones at firstNew.
	next, began, firstNew uint64
	marks                 map[uint64]string // that honest callers have got
}

// call sends the source's events, but for another under one number.
func (m *markless) call(ctx context.Context, from, end, other uint64, mark string, replay bool) (*pb.PublishResponse, error) {
	req := &pb.PublishRequest{Inbox: "in", Producer: m.id, Number: from, Mark: mark, Replay: replay}
	for n := from; n < end; n++ {
		req.Events = append(req.Events, fmt.Append(nil, n, n == other))
	}
	answer, err := m.publish(ctx, req)
	if err == nil && end > m.next {
		m.next, m.began, m.firstNew, m.marks[end] = end, from, m.next, answer.GetMark()
	}
	return answer, err
}

// An honest call begins where the last one did, at that one's first new event or at the next number, or else with the event before one of the last two.
// Another source has one other event. It calls from anywhere, or replays from 1 between the honest calls and drops some of its marks.
func TestEveryHonestCallWithoutAMarkPassesAndNoOtherEventIsConfirmed(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		door := &machineDoor{t: t, machine: state.New(nil), random: random}
		door.machine.BeginAt(version.Newest)
		door.apply(wire.CommandsEntry(wire.KindCommands, 0, &pb.Request{Body: &pb.Request_BeginEpoch{BeginEpoch: &pb.History{Epochs: []*pb.Epoch{{Id: 1}}}}},
			&pb.Request{Body: &pb.Request_PutPool{PutPool: &pb.PoolSpec{Name: "in", Shards: 1, Inbox: &pb.InboxSpec{}}}}))
		m := &markless{publisher{door, hastyClock{}, new(inboxCache)}, [...]string{"log", inbox.IssueID(1, 1)}[seed%2], 1, 1, 1, map[uint64]string{}}
		replayed, replayOther := &pb.PublishResponse{Next: 1}, uint64(0)
		for step := range 60 {
			from, mark := [...]uint64{m.began, m.began, m.firstNew, max(m.firstNew-1, 1), max(m.next-1, 1), m.next}[random.IntN(6)], ""
			if random.IntN(4) == 0 {
				mark = m.marks[from]
			}
			end, had := max(m.next+random.Uint64N(5), from+1), m.next
			if from+1 == m.firstNew && mark == "" && random.IntN(3) == 0 {
				end = m.firstNew
			}
			if answer, err := m.call(t.Context(), from, end, 0, mark, false); err != nil || answer.GetUncompared() || answer.GetNext() != end {
				t.Fatalf("seed %d, step %d: the numbers from %d to below %d, of which the inbox had those below %d, got %v: %v", seed, step, from, end, had, answer, err)
			}

			from = m.next - 1 - random.Uint64N(min(m.next-1, 12))
			other := from + random.Uint64N(m.next-from)
			if answer, err := m.call(t.Context(), from, other+1+random.Uint64N(12), other, "", false); pb.CodeOf(err) != pb.Code_CODE_CONFLICT {
				t.Fatalf("seed %d, step %d: another event as number %d, in a call from %d, got %v: %v", seed, step, other, from, answer, err)
			}

			if from, mark = replayed.GetNext(), replayed.GetMark(); from == 1 {
				replayOther = other
			} else if random.IntN(3) == 0 {
				mark = ""
			}
			end = max(m.next-min(random.Uint64N(12), m.next), from+1)
			if answer, err := m.call(t.Context(), from, end, replayOther, mark, mark != "" || from == 1); err != nil {
				replayed = &pb.PublishResponse{Next: 1}
			} else if replayed = answer; !answer.GetUncompared() && end > replayOther {
				t.Fatalf("seed %d, step %d: a replay was confirmed below %d, though its number %d is another event", seed, step, end, replayOther)
			} else if end >= m.next {
				replayed = &pb.PublishResponse{Next: 1}
			}
		}
		if stored := door.machine.Stats().Events; stored != m.next-1 {
			t.Fatalf("seed %d: %d events are confirmed, and %d stored", seed, m.next-1, stored)
		}
	}
}

// hastyClock ends the pauses between a call's tries at once.
type hastyClock struct{ clock.System }

func (c hastyClock) AfterFunc(_ time.Duration, f func()) clock.Timer { return c.System.AfterFunc(0, f) }
