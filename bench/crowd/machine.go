package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/bits"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"time"

	"github.com/driftproof/driftproof"
)

// tally has what this process's workers have counted in the present second.
var tally = struct {
	sync.Mutex
	counts
}{counts: counts{}}

func count(what string) {
	tally.Lock()
	defer tally.Unlock()
	tally.counts[what]++
}

func runMachine() {
	for i := *machine; i < *workers; i += *machines {
		comes := time.Duration(i) * time.Second / time.Duration(*joining)
		if *burstAt > 0 && comes > *burstAt {
			comes = *burstAt + rand.N(5*time.Second)
		}
		time.AfterFunc(time.Until(began().Add(comes)), func() { work(i) })
	}
	for at := range int(length.Seconds()) {
		time.Sleep(time.Until(began().Add(time.Duration(at+1) * time.Second)))
		tally.Lock()
		s := second{at, tally.counts}
		tally.counts = counts{}
		tally.Unlock()
		check(json.NewEncoder(os.Stdout).Encode(s))
	}
}

// work is one worker's life. One that loses its lease does not come back, so that the table shows the loss.
func work(index int) {
	count("came")
	ctx, from := context.Background(), net.IPv4(127, 1, byte(*machine), byte(1 + index / *machines % 8)) // one address has too few ports
	config := driftproof.Config{Logger: slog.New(slog.DiscardHandler), Lease: *lease}
	config.Dialer = func(ctx context.Context, addr string) (net.Conn, error) {
		count("dials")
		return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}).DialContext(ctx, "tcp", addr)
	}
	config.DatagramDialer = func(ctx context.Context, addr string) (net.Conn, error) {
		return (&net.Dialer{LocalAddr: &net.UDPAddr{IP: from}}).DialContext(ctx, "udp", addr)
	}
	client, err := driftproof.Dial(ctx, config)
	for ; err != nil; client, err = driftproof.Dial(ctx, config) {
		count("failed dials")
		time.Sleep(time.Second)
	}
	hooks := driftproof.Hooks{Suspended: func() { count("suspended") }}
	var l *driftproof.Lease
	for l == nil {
		if s, err := client.NewSession(ctx, driftproof.SessionConfig{Hooks: hooks}); err == nil {
			l, _ = s.Acquire(ctx, fmt.Sprint("shard-", index)) // it tries again
		}
	}
	count("admitted")
	event := fmt.Appendf(nil, `{"parcel":"%016x","depot":%d,"note":"%0150d"}`, rand.Uint64(), rand.N(3000), index)
	for next, due := driftproof.Seq(1), time.Now(); ; next++ {
		due = due.Add(time.Duration(rand.ExpFloat64() * float64(*every)))
		select {
		case <-l.Done():
		case <-time.After(time.Until(due)):
		}
		seq, err := l.Append(nil, event)
		if err != nil {
			count("lost")
			return
		} else if seq != next {
			count("wrong")
		}
		count("confirmed")
		count(waitName(bits.Len64(uint64(time.Since(due).Milliseconds()))))
	}
}

// waitName counts the waits of under 2 to this power, in milliseconds.
func waitName(power int) string { return fmt.Sprint("wait ", power) }
