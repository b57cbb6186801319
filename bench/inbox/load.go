package main

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/testing/lab/record"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
	"github.com/driftproof/driftproof/internal/testing/lab/source"
)

// load sends event k at k/rate, by sender k mod senders.
type load struct {
	clients []*driftproof.Client
	senders []*sender
	total   int
	began   clock.Instant
}

type sender struct {
	send func(ctx context.Context, k int, m driftproof.Message) error
	// await notes the waits of all its events.
	await func(context.Context) error
	waits record.Histogram
}

func newLoad(ctx context.Context, way string, config driftproof.Config) (*load, error) {
	l := &load{total: int((warmUp+*duration).Seconds()*float64(*rate)) / *senders * *senders}
	for i := range *senders {
		client, err := driftproof.Dial(ctx, config)
		if err != nil {
			return nil, err
		}
		l.clients, l.senders = append(l.clients, client), append(l.senders, new(sender))
		switch way {
		case "append", "subjects", "beside":
			err = l.setUpWorker(ctx, i, way == "subjects")
		case "publish":
			err = l.setUpProducer(ctx, i)
		default:
			err = fmt.Errorf("the ways are append, subjects, publish and beside")
		}
		if err != nil {
			return nil, err
		}
	}
	return l, nil
}

func (l *load) close() {
	for _, c := range l.clients {
		_ = c.Close() // the cluster is about to go
	}
}

func (l *load) due(k int) clock.Instant {
	return l.began.Add(time.Duration(k) * time.Second / time.Duration(*rate))
}

func (l *load) confirmed(k int, now clock.Instant) {
	if due := l.due(k); due.Sub(l.began) >= warmUp {
		l.senders[k%*senders].waits.Add(now.Sub(due))
	}
}

func (l *load) setUpProducer(ctx context.Context, i int) error {
	if err := l.clients[i].Admin().PutInbox(ctx, driftproof.Inbox{Name: "in", Partitions: *partitions}); err != nil {
		return err
	}
	p, err := l.clients[i].NewProducer(ctx, "in", driftproof.ProducerOptions{})
	l.senders[i].send = func(ctx context.Context, _ int, m driftproof.Message) error { return p.Send(ctx, m) }
	l.senders[i].await = func(ctx context.Context) error {
		for k, number := i, uint64(1); k < l.total; {
			next, err := p.Await(ctx, number)
			if err != nil {
				return err
			}
			for now := clk.Now(); number < next; k, number = k+*senders, number+1 {
				l.confirmed(k, now)
			}
		}
		return nil
	}
	return err
}

func (l *load) setUpWorker(ctx context.Context, i int, subjects bool) error {
	leases, places := make([]*driftproof.Lease, max(*partitions / *senders, 1)), map[*driftproof.Lease]int{}
	left, done := l.total / *senders, make(chan error, 1)
	session, err := l.clients[i].NewSession(ctx, driftproof.SessionConfig{Lease: time.Minute, Hooks: driftproof.Hooks{Appended: func(r driftproof.Result) {
		l.confirmed(((int(r.Seq)-1)*len(leases)+places[r.Lease])**senders+i, clk.Now())
		if left--; (left == 0 || r.Err != nil) && len(done) == 0 {
			done <- r.Err
		}
	}}})
	for place := 0; place < len(leases) && err == nil; place++ {
		leases[place], err = session.Acquire(ctx, fmt.Sprint("in/", i*len(leases)+place))
		places[leases[place]] = place
	}
	l.senders[i].send = func(ctx context.Context, k int, m driftproof.Message) error {
		lease := leases[k / *senders % len(leases)]
		if subjects {
			return lease.SendMessages(ctx, nil, m)
		}
		return lease.Send(ctx, nil, m.Data)
	}
	l.senders[i].await = func(ctx context.Context) error {
		select {
		case err := <-done:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return err
}

func scans() *source.Source {
	return source.New(&scenario.Scenario{Fleet: scenario.Fleet{Shards: *senders}, Traffic: scenario.Traffic{Payload: scenario.Payload{Median: 200, P99: 600, Max: 4096}}})
}

func (l *load) run(ctx context.Context) (all record.Histogram, err error) {
	group, ctx := errgroup.WithContext(ctx)
	scans := scans()
	l.began = clk.Now()
	for i, s := range l.senders {
		group.Go(func() error { return s.await(ctx) })
		group.Go(func() (err error) {
			var m driftproof.Message
			for k := i; k < l.total && err == nil; k += *senders {
				if early := l.due(k).Sub(clk.Now()); early > 0 {
					_ = clock.Sleep(context.Background(), clk, early) // it cannot fail
				}
				const parcels = 100_000_000
				m.Subject, m.Data = "HL7"+strconv.FormatUint(parcels+wire.Mix(1, uint64(k))%parcels, 10), scans.AppendPayload(m.Data[:0], uint32(i), uint64(k / *senders))
				err = s.send(ctx, k, m)
			}
			return err
		})
	}
	err = group.Wait()
	for _, s := range l.senders {
		all.Merge(&s.waits)
	}
	return all, err
}

// sealedBytes returns what an event takes in the runs so far.
func (l *load) sealedBytes(ctx context.Context) float64 {
	status, err := l.clients[0].Admin().Status(ctx)
	if err != nil {
		return 0
	}
	return float64(status.Members[0].SealedBytes) / float64(max(status.Members[0].SealedEvents, 1))
}
