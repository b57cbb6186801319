package door

import (
	"context"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/door/bundler"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// handClock leaves it to the test to fire each timer.
type handClock struct {
	clock.System
	timers chan func()
}

func (c handClock) AfterFunc(_ time.Duration, f func()) clock.Timer {
	c.timers <- f
	return c.System.AfterFunc(time.Hour, func() {})
}

func TestACallOutlastsItsTimeoutOnlyWhileItsBacklogMoves(t *testing.T) {
	key := &pb.Key{Role: pb.Role_ROLE_WRITE}
	batch := func(seq wire.Seq) Batch {
		return Batch{Append: wire.Append{Secret: 1, Token: 1, Seq: seq}, Events: [][]byte{make([]byte, bundler.LargeBundle)}}
	}
	for name, call := range map[string]func(context.Context, *Door, Batch) error{
		"one append": func(ctx context.Context, d *Door, b Batch) error {
			_, err := d.Append(ctx, key, &b)
			return err
		},
		"many": func(ctx context.Context, d *Door, b Batch) error {
			batches := []Batch{b}
			must(d.NewAppendStream(key)).Start(batches).Wait(ctx)
			return batches[0].Err
		},
		"a publish": func(ctx context.Context, d *Door, b Batch) error {
			b.Count, b.Size = 1, wire.CodedSize(b.Events)
			_, err := d.Publish(ctx, key, wire.AppendEvent(wire.AppendTagged(nil, 0, &b.Append), b.Events[0]))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			leader, c := r.servers[0], handClock{timers: make(chan func(), 1)}
			earlier, result := make(chan error), make(chan error, 1)
			go func() { earlier <- call(t.Context(), r.door, batch(1)) }()
			first := <-leader.Bundles
			ctx, cancel := WithPatience(t.Context(), c, time.Second)
			defer cancel()
			go func() { result <- call(ctx, r.door, batch(2)) }()
			r.until("the call waits", func() bool { return ctx.Value(patienceInContext{}).(*patience).moving.Load() != nil })

			timer := <-c.timers
			timeOut := func() (err error) {
				go timer()
				select {
				case timer = <-c.timers:
				case err = <-result:
				}
				return err
			}
			pass := func() {
				for range bundler.MovingFor / wire.Beat {
					r.door.bundler.OnBeat()
				}
			}
			leader.Store(first)
			must(0, <-earlier)
			if err := timeOut(); err != nil {
				t.Fatal("it ended just after the bundle before its own was answered:", err)
			}
			leader.Out.Send(wire.TypeCarrying, func(b []byte) []byte { return b })
			r.until("the door has heard of the entry", r.door.upstream.Carrying)
			pass()
			if err := timeOut(); err != nil {
				t.Fatal("it ended while an entry was on its way:", err)
			}
			r.door.upstream.OnBeat(beatsPerSecond)
			pass()
			if err := timeOut(); pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE {
				t.Fatal("nothing moves, and it gave", err)
			}
		})
	}
}
