package manual

import (
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

func next[T any](ctx context.Context, t *testing.T, from <-chan T) (v T) {
	t.Helper()
	select {
	case v = <-from:
	case <-ctx.Done():
		t.Fatal(ctx.Err())
	}
	return v
}

func store(ctx context.Context, t *testing.T, client *driftproof.Client, shard, event string) {
	lease, err := client.Acquire(ctx, shard)
	must(t, err)
	_, err = lease.Append(nil, []byte(event))
	must(t, err)
}

// A terminal stands in for package fmt.
type terminal chan string

func (t terminal) Printf(format string, args ...any) { t <- fmt.Sprintf(format, args...) }

func TestAnAppendAndARead(t *testing.T) {
	ctx, _ := connect(t)
	client, err := driftproof.Dial(ctx, driftproof.Config{})
	must(t, err)
	defer client.Close()

	lease, err := client.Acquire(ctx, "dock-42")
	must(t, err)
	seq, err := lease.Append(nil, []byte("loaded at Rotterdam"))
	if must(t, err); seq != 1 {
		t.Errorf("the first number is %d", seq)
	}

	fmt := make(terminal, 1)
	follow := func() error {
		for event, err := range client.Read(ctx, "dock-42", driftproof.ReadOptions{Last: 10, Follow: true}) {
			if err != nil {
				return err
			}
			fmt.Printf("%d %s\n", event.Seq, event.Data)
		}
		return io.EOF
	}
	go func() { _ = follow() }()
	if line := next(ctx, t, fmt); line != "1 loaded at Rotterdam\n" {
		t.Errorf("it printed %q", line)
	}
}

func TestHooks(t *testing.T) {
	ctx, client := connect(t, driftproof.Pool{Name: "scans", Shards: 1})
	granted, results := make(chan *driftproof.Lease, 16), make(chan string, 1)
	start, stop, wakeSender := func(l *driftproof.Lease) { granted <- l }, func(*driftproof.Lease) {}, func() {}
	confirm := func(_ uint64, seq driftproof.Seq, err error) { results <- fmt.Sprint(seq, err) }

	session, err := client.NewSession(ctx, driftproof.SessionConfig{Hooks: driftproof.Hooks{
		Granted:  func(l *driftproof.Lease) { start(l) },
		Appended: func(r driftproof.Result) { confirm(r.Tag, r.Seq, r.Err) },
		Recalled: (*driftproof.Lease).StartRelease,
		Lost:     func(l *driftproof.Lease) { stop(l) },
		Writable: func() { wakeSender() },
	}})
	must(t, err)
	err = session.Join(ctx, "scans")
	must(t, err)
	must(t, next(ctx, t, granted).Send(ctx, nil, []byte("loaded")))
	if result := next(ctx, t, results); result != "1 <nil>" {
		t.Errorf("the append ended with %s", result)
	}
}

func TestConsumers(t *testing.T) {
	ctx, client := connect(t)
	must(t, client.Admin().PutGroup(ctx, driftproof.Group{Name: "billing", Prefix: "scans/", Shares: 1}))
	store(ctx, t, client, "scans/0", "first")
	billed := make(chan string, 16)
	bill := func(events []driftproof.Event) error {
		for _, e := range events {
			billed <- string(e.Data)
		}
		return ctx.Err()
	}
	claim := func(context.Context, string, driftproof.Token) ([]byte, error) { return nil, nil }

	withTheGroupsPosition := func(ctx context.Context) error {
		err := client.Consume(ctx, "billing", func(share *driftproof.Share) error {
			for page, err := range share.Pages(driftproof.PageOptions{}) {
				if err == nil {
					err = bill(page.Events)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
		return err
	}
	// Its database is empty, so it begins again.
	withItsOwn := func(ctx context.Context) error {
		return client.Consume(ctx, "billing", func(share *driftproof.Share) error {
			position, err := claim(ctx, share.Name(), share.Token())
			if err != nil {
				return err
			}
			for page, err := range share.PagesFrom(position, driftproof.PageOptions{}) {
				if err != nil {
					return err
				}
				_ = bill(page.Events)
			}
			return nil
		})
	}
	for _, consumer := range []func(context.Context) error{withTheGroupsPosition, withItsOwn} {
		stop := work(ctx, t, consumer)
		if event := next(ctx, t, billed); event != "first" {
			t.Errorf("it billed %q", event)
		}
		stop()
	}
}

func TestSurvivesACut(t *testing.T) {
	cluster := driftprooftest.New(t, driftprooftest.Options{})
	var network driftprooftest.Network
	client := cluster.Client(network.Attach, func(c *driftproof.Config) { c.Lease = time.Second })
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	store(ctx, t, cluster.Client(), "dock-42", "loaded")
	cluster.Stop(cluster.Leader())
	network.Cut()
	network.Heal()
	expect(ctx, t, client, "dock-42", "loaded")
}

// These stand in for OpenTelemetry's metrics, which are no dependency of this module.
type (
	histogram   chan float64
	instruments struct{}
)

func (h histogram) Record(_ context.Context, v float64) { h <- v }

func (instruments) WithUnit(unit string) string { return unit }

func (instruments) Float64Histogram(string, string) (histogram, error) {
	return make(histogram, 1), nil
}

func TestTheClientsOwnWaits(t *testing.T) {
	ctx, _ := connect(t)
	var meter, metric instruments
	waits, err := meter.Float64Histogram("driftproof.wait", metric.WithUnit("ms"))
	must(t, err)
	client, err := driftproof.Dial(ctx, driftproof.Config{OnWait: func(w driftproof.Wait) { waits.Record(ctx, w.Took.Seconds()*1e3) }})
	must(t, err)
	defer client.Close()
	store(ctx, t, client, "dock-42", "loaded")
	if wait := next(ctx, t, waits); wait <= 0 {
		t.Errorf("the append took %v ms", wait)
	}
}
