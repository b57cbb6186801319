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

// Queue is an upstream source, which can replay each shard.
type Queue interface {
	// Describe gives the identity of a shard's source, and the range of numbers that it has.
	Describe(shard string) driftproof.SourceInfo
	// From yields its items in order, from a number on, and waits for more until ctx ends or its connection breaks.
	From(ctx context.Context, shard string, number uint64) iter.Seq[Scan]
}

type Scan struct {
	Number         uint64
	TimeAndContent []byte // tells it from any other item that could get its number
	Data           []byte
}

// These stand for what the application has.
var (
	queue  Queue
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
		source, err := driftproof.ResumeSource(l, queue.Describe(l.Shard())) // fails rather than skip an item
		if err != nil {
			return err
		}
		for scan := range queue.From(l.Draining(), l.Shard(), source.Next()) {
			if err := source.Send(context.Background(), scan.Number, scan.TimeAndContent, scan.Data); err != nil {
				return err
			}
		}
		_, err = l.Flush(context.Background())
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
