package driftproof_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/driftproof/driftproof"
)

// Batch is what an upstream queue delivers for one shard.
type Batch struct {
	Position []byte
	Scans    [][]byte
}

// Source replays each shard in order, from just after a position, until the context ends.
type Source interface {
	After(ctx context.Context, shard string, position []byte) iter.Seq[Batch]
}

// These stand for what the application has.
var (
	source Source
	client *driftproof.Client
	lease  *driftproof.Lease
)

func Example() {
	ctx := context.Background()
	client, err := driftproof.Dial(ctx, driftproof.Config{})
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	lease, err := client.Acquire(ctx, "dock-42")
	if err != nil {
		log.Fatal(err)
	}
	seq, err := lease.Append(nil, []byte("loaded at Rotterdam"))
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("stored as number", seq, "under token", lease.Token())
}

// Each scan is stored once, even when its shard changes owner: the position is stored with the
// scans, and the next owner goes on from there.
func ExampleClient_Work() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()

	err := client.Work(ctx, "scans", func(l *driftproof.Lease) error { // once for each grant; returning releases
		for batch := range source.After(l.Draining(), l.Shard(), l.Cursor()) { // ends on recall, shutdown or loss
			if err := l.Send(context.Background(), batch.Position, batch.Scans...); err != nil { // waits out a suspension
				return err
			}
		}
		_, err := l.Flush(context.Background())
		return err
	})
	if err != nil {
		log.Fatal(err)
	}
}

func ExampleLease_Send() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for i := range 1_000_000 {
		if err := lease.Send(ctx, nil, fmt.Append(nil, "reading ", i)); err != nil {
			break // this one was not sent, and Flush tells of the others
		}
	}
	switch end, err := lease.Flush(ctx); {
	case err == nil:
		fmt.Println("all numbers below", end, "are stored")
	case errors.Is(err, driftproof.ErrNotStored):
		fmt.Println("nothing from number", end, "on was stored:", err)
	default:
		fmt.Println("numbers from", end, "on may yet be stored")
	}
}

// Work that the token cannot fence should stop while the lease is not held.
func ExampleLease_State() {
	for {
		state, changed := lease.State()
		fmt.Println(lease.Shard(), "is", state)
		if state == driftproof.Released || state == driftproof.Lost {
			return
		}
		<-changed
	}
}

func ExampleHooks() {
	ctx := context.Background()
	session, err := client.NewSession(ctx, driftproof.SessionConfig{Hooks: driftproof.Hooks{
		Granted: func(l *driftproof.Lease) {
			if err := l.TrySend(0, l.Cursor(), []byte("a new owner")); err != nil {
				log.Print(err)
			}
		},
		Appended: func(r driftproof.Result) { fmt.Println(r.Lease.Shard(), r.Seq, r.Err) },
		Recalled: (*driftproof.Lease).StartRelease,
	}})
	if err != nil {
		log.Fatal(err)
	}
	if err := session.Join(ctx, "scans"); err != nil {
		log.Fatal(err)
	}
	<-session.Done()
}

func ExampleClient_Read() {
	for event, err := range client.Read(context.Background(), "dock-42", driftproof.ReadOptions{Last: 10, Follow: true}) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%d %s\n", event.Seq, event.Data)
	}
}

func ExampleClient_Feed() {
	position, _ := os.ReadFile("position") // with none, the feed starts at the oldest event
	for page, err := range client.Feed(context.Background(), driftproof.FeedOptions{Prefix: "scans/", Position: position, Follow: true}) {
		if err != nil {
			log.Fatal(err)
		}
		for _, event := range page.Events {
			fmt.Printf("%s %d %s\n", event.Shard, event.Seq, event.Data)
		}
		if err := os.WriteFile("position", page.Position, 0o600); err != nil {
			log.Fatal(err)
		}
	}
}
