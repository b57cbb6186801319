package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const goWorkerArg = "go-worker"

func goWorker(ctx context.Context, datagrams bool, job string, args []string) error {
	var config driftproof.Config
	if !datagrams {
		config.Dialer = func(ctx context.Context, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}
	}
	if job == "fleet" {
		return new(goFleet).run(ctx, config, args)
	}
	client, err := driftproof.Dial(ctx, config)
	if err != nil {
		return err
	}
	defer client.Close()
	began, count := clock.System{}.Now(), 0
	take := func(e driftproof.Event, err error) {
		if count++; err == nil {
			err = checkEvent(e)
		}
		must(err)
	}
	if job == "read" {
		for e, err := range client.Read(ctx, args[0], driftproof.ReadOptions{}) {
			take(e, err)
		}
	} else {
		for page, err := range client.Feed(ctx, driftproof.FeedOptions{Prefix: args[0]}) {
			must(err)
			for _, e := range page.Events {
				take(e, nil)
			}
		}
	}
	fmt.Println(count, clock.System{}.Now().Sub(began).Microseconds())
	return nil
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

type goFleet struct {
	mu   sync.Mutex
	line []byte
}

func (f *goFleet) run(ctx context.Context, config driftproof.Config, rates []string) error {
	for i, text := range rates {
		rate, err := strconv.ParseFloat(text, 64)
		if err != nil {
			return err
		}
		client, err := driftproof.Dial(ctx, config)
		if err != nil {
			return err
		}
		session, err := client.NewSession(ctx, driftproof.SessionConfig{Hooks: driftproof.Hooks{Appended: f.checker()}})
		if err != nil {
			return err
		}
		lease, err := session.Acquire(ctx, fmt.Sprint(os.Getpid(), "-", i))
		if err != nil {
			return err
		}
		go work(ctx, lease, rate)
	}
	for {
		sleep(ctx, 100*time.Millisecond)
		f.mu.Lock()
		line := f.line
		f.line = nil
		f.mu.Unlock()
		fmt.Printf("%s\n", line)
	}
}

// checker takes the results of one worker, whose tags say when the events were due.
func (f *goFleet) checker() func(driftproof.Result) {
	var last driftproof.Seq
	return func(r driftproof.Result) {
		if last++; r.Err != nil || r.Seq != last {
			log.Fatalf("event %d got the number %d: %v", last, r.Seq, r.Err)
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		f.line = append(strconv.AppendInt(f.line, clock.System{}.Now().Sub(clock.Instant(r.Tag)).Microseconds(), 10), ' ')
	}
}

func work(ctx context.Context, lease *driftproof.Lease, rate float64) {
	due := clock.System{}.Now()
	for seq := driftproof.Seq(1); ; seq++ {
		due = due.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
		sleep(ctx, due.Sub(clock.System{}.Now()))
		err := lease.TrySend(uint64(due), nil, newEvent(seq))
		for errors.Is(err, driftproof.ErrWindowFull) || errors.Is(err, driftproof.ErrSuspended) {
			sleep(ctx, time.Millisecond)
			err = lease.TrySend(uint64(due), nil, newEvent(seq))
		}
		must(err)
	}
}
