package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/pb/pbconnect"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

var (
	gatewayCost = flag.Bool("gateway", false, "measure a gateway's CPU for each event instead (Linux only)")
	drivers     = flag.String("drivers", "", "with -gateway, also time these conformance drivers on one shard: command lines, separated by commas")
)

// load is so many rounds, each of which sends a batch to so many shards.
type load struct {
	shards, perRound, perBatch, rounds int
	pause                              time.Duration // between rounds
	event                              func() []byte
}

func (l load) events() int { return l.rounds * l.perRound * l.perBatch }

// each calls send for every batch, and endRound after every round.
func (l load) each(ctx context.Context, send func(shard int, events [][]byte) error, endRound func() error) error {
	began := clock.System{}.Now()
	for round := range l.rounds {
		for i := range l.perRound {
			events := make([][]byte, l.perBatch)
			for j := range events {
				events[j] = l.event()
			}
			if err := send((round*l.perRound+i)%l.shards, events); err != nil {
				return err
			}
		}
		if err := endRound(); err != nil {
			return err
		}
		if ahead := began.Add(time.Duration(round+1) * l.pause).Sub(clock.System{}.Now()); ahead > 0 {
			if err := clock.Sleep(ctx, clock.System{}, ahead); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l load) names() (names []string) {
	for range l.shards {
		names = append(names, rand.Text())
	}
	return names
}

// A sender takes its leases, and returns what sends the load.
type sender func(context.Context, load) (func() error, error)

// goSender waits for each round before the next, as a caller of AppendMany does, unless it is streamed.
func goSender(client *driftproof.Client, streamed bool) sender {
	return func(ctx context.Context, l load) (func() error, error) {
		session, err := client.Session(ctx)
		if err != nil {
			return nil, err
		}
		leases, err := session.AcquireAll(ctx, l.names()...)
		flush := func() (err error) {
			for i := 0; i < len(leases) && err == nil; i++ {
				_, err = leases[i].Flush(ctx)
			}
			return err
		}
		endRound := flush
		if streamed {
			endRound = func() error { return nil }
		}
		return func() error {
			return errors.Join(l.each(ctx, func(i int, events [][]byte) error { return leases[i].Send(ctx, nil, events...) }, endRound), flush())
		}, err
	}
}

// webSender sends each round as one request: in a stream, or in calls that each wait for the one before.
func webSender(api pbconnect.DriftproofClient, streamed bool) sender {
	return func(ctx context.Context, l load) (func() error, error) {
		opened, err := api.OpenSession(ctx, &pb.OpenSessionRequest{LeaseMs: 600_000})
		if err != nil {
			return nil, err
		}
		update, err := api.Acquire(ctx, &pb.AcquireRequest{Session: opened.GetSession(), Counter: 1, Shards: l.names()})
		grants, req := update.GetChanges(), &pb.AppendManyRequest{Session: opened.GetSession()}
		sendAll := func(send func(*pb.AppendManyRequest) error) error {
			return l.each(ctx, func(i int, events [][]byte) error {
				g := grants[i]
				req.Batches = append(req.Batches, &pb.Batch{ShardId: &g.ShardId, Token: g.GetToken(), Seq: g.GetNext(), Events: events})
				g.Next += uint64(len(events))
				return nil
			}, func() error {
				defer func() { req.Batches = req.Batches[:0] }()
				return send(req)
			})
		}
		return func() error {
			if !streamed {
				return sendAll(func(req *pb.AppendManyRequest) error { return allStored(api.AppendMany(ctx, req)) })
			}
			group, ctx := errgroup.WithContext(ctx)
			stream, err := api.AppendStream(ctx)
			if err != nil {
				return err
			}
			group.Go(func() error { return errors.Join(sendAll(stream.Send), stream.CloseRequest()) })
			group.Go(func() (err error) {
				for i := 0; i < l.rounds && err == nil; i++ {
					err = allStored(stream.Receive())
				}
				return err
			})
			return group.Wait()
		}, err
	}
}

func allStored(resp *pb.AppendManyResponse, err error) error {
	if failures := resp.GetFailures(); len(failures) > 0 {
		return failures[0].GetError()
	}
	return err
}

// driverSender has a conformance driver flood one shard.
func driverSender(commandLine, addr string) sender {
	return func(ctx context.Context, l load) (func() error, error) {
		words := strings.Fields(commandLine)
		cmd := exec.CommandContext(ctx, words[0], words[1:]...)
		cmd.Env, cmd.Stderr = append(os.Environ(), "DRIFTPROOF_ADDR="+addr, "DRIVER_LEASE_MS=10000"), os.Stderr
		in, inErr := cmd.StdinPipe()
		out, outErr := cmd.StdoutPipe()
		if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
			return nil, err
		}
		replies, shard := bufio.NewReader(out), rand.Text()
		do := func(op string, wantNext int) error {
			_, _ = fmt.Fprintf(in, `{"id":1,"op":%q,"shard":%q,"items":%d,"size":%d}`+"\n", op, shard, l.events(), len(l.event()))
			reply, err := replies.ReadString('\n')
			if err == nil && !strings.Contains(strings.ReplaceAll(reply, " ", ""), fmt.Sprint(`"next":`, wantNext)) {
				err = errors.New(reply)
			}
			return err
		}
		return func() error {
			defer func() { go cmd.Wait() }() //nolint:errcheck // it has answered
			return errors.Join(do("flood", l.events()+1), in.Close())
		}, do("acquire", 1)
	}
}

func measureGateway(ctx context.Context, gateway *local.Node) error {
	process, err := procfs.NewProc(gateway.PID())
	if err != nil {
		return err
	}
	client, err := driftproof.Dial(ctx, driftproof.Config{Addrs: []string{gateway.Door}, NoDiscovery: true, IgnoreEnv: true})
	if err != nil {
		return err
	}
	defer client.Close()
	grpc, json := dialWeb(gateway.Door, true).api, dialWeb(gateway.Door, false).api
	type named struct {
		name string
		sender
	}
	all := []named{{"Go", goSender(client, true)}, {"gRPC AppendStream", webSender(grpc, true)},
		{"Go, a round at a time", goSender(client, false)}, {"gRPC AppendMany", webSender(grpc, false)}, {"JSON AppendMany", webSender(json, false)}}
	clients := []named{all[0]}
	for line := range strings.FieldsFuncSeq(*drivers, func(r rune) bool { return r == ',' }) {
		clients = append(clients, named{line, driverSender(line, gateway.Door)})
	}
	event := newEvents(sizes[0].bytes)
	for _, run := range []struct {
		name    string
		senders []named
		load
	}{
		{"1,000 shards, 1 event a batch, 50,000 a second", all[:2], load{1000, 50, 1, scaled(3000), time.Millisecond, event}},
		{"1,000 shards, 1 event a batch", all, load{1000, 1000, 1, scaled(300), 0, event}},
		{"1,000 shards, 100 events a batch", all, load{1000, 10, 100, scaled(300), 0, event}},
		{"1 shard, 1 event a call", clients, load{1, 1000, 1, scaled(500), 0, func() func() []byte { e := event(); return func() []byte { return e } }()}},
	} {
		fmt.Printf("\n%s, of 200 B each:\n", run.name)
		for _, s := range run.senders {
			send, err := s.sender(ctx, run.load)
			if err != nil {
				return fmt.Errorf("%s: %w", s.name, err)
			}
			before, beforeErr := process.Stat()
			took, err := waits(1, send)
			after, afterErr := process.Stat()
			if err := errors.Join(beforeErr, err, afterErr); err != nil {
				return fmt.Errorf("%s: %w", s.name, err)
			}
			n := float64(run.events())
			fmt.Printf("%10.0f events/s %7.2f µs of the gateway's CPU each  %s\n", n/took[0].Seconds(), (after.CPUTime()-before.CPUTime())*1e6/n, s.name)
		}
	}
	return nil
}
