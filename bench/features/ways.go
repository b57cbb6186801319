package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/pb/pbconnect"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// text has no line feeds, and hardly compresses.
var text = sync.OnceValue(func() []byte {
	random := make([]byte, 12<<20)
	_, _ = rand.Read(random) // it never fails
	return base64.StdEncoding.AppendEncode(nil, random)
})

func (j job) message(i int) driftproof.Message {
	return driftproof.Message{Subject: "parcel-" + strconv.Itoa(i), Data: text()[i*j.size%(15<<20):][:j.size]}
}

// time calls next until that has counted the job's events or calls, and then each of last.
func (j job) time(next func(done int) (more int, err error), last ...func() error) (time.Duration, error) {
	text()
	began, done := clock.System{}.Now(), 0
	for done < j.n {
		more, err := next(done)
		if done += more; err != nil || more == 0 {
			return 0, errors.Join(err, fmt.Errorf("stopped after %d of %d", done, j.n))
		}
	}
	for _, f := range last {
		if err := f(); err != nil {
			return 0, err
		}
	}
	return clock.System{}.Now().Sub(began), nil
}

func delayOf(event []byte) time.Duration {
	sent, _ := strconv.ParseInt(string(event), 10, 64) // sendTimes wrote it
	return clock.System{}.Wall().Sub(time.UnixMicro(sent))
}

func failure[T any](_ T, err error) error { return err }

type goClient struct{ *driftproof.Client }

func (c goClient) do(ctx context.Context, j job) (time.Duration, error) {
	switch j.step {
	case "publish", "publish-one":
		return c.publish(ctx, j)
	case "append":
		lease, err := c.Acquire(ctx, j.name+"/own")
		if err != nil {
			return 0, err
		}
		return j.time(func(i int) (int, error) { return 1, lease.SendMessages(ctx, nil, j.message(i)) }, func() error { return lease.Release(ctx) })
	case "read", "follow":
		return c.read(ctx, j)
	case "feed":
		return j.time(func(int) (int, error) { return c.countFeed(ctx, j, "") })
	case "lookup":
		return j.time(func(i int) (int, error) { return 1, failure(c.countFeed(ctx, j, j.message(i).Subject)) })
	}
	return c.work(ctx, j)
}

func (c goClient) publish(ctx context.Context, j job) (time.Duration, error) {
	producer, err := c.NewProducer(ctx, j.name+"/in", driftproof.ProducerOptions{})
	if err != nil {
		return 0, err
	}
	send := producer.Send
	if j.step == "publish-one" {
		send = producer.Publish
	}
	return j.time(func(i int) (int, error) { return 1, send(ctx, j.message(i)) }, func() error { return failure(producer.Flush(ctx)) })
}

func (c goClient) read(ctx context.Context, j job) (delays time.Duration, err error) {
	if j.step == "read" {
		return j.time(func(int) (n int, err error) {
			for _, err = range c.Read(ctx, j.name+"/in/0", driftproof.ReadOptions{}) {
				n++
			}
			return n, err
		})
	}
	for e, err := range c.Read(ctx, j.name+"/live", driftproof.ReadOptions{Last: 1, Follow: true}) {
		if j.n--; err != nil || j.n < 0 {
			return delays, err
		}
		delays += delayOf(e.Data)
	}
	return 0, ctx.Err()
}

func (c goClient) countFeed(ctx context.Context, j job, subject string) (n int, err error) {
	for page, failed := range c.Feed(ctx, driftproof.FeedOptions{Prefix: j.name + "/in/", Subject: subject}) {
		n, err = n+len(page.Events), failed
	}
	return n, err
}

// work times a group or an inbox from its grant on.
func (c goClient) work(ctx context.Context, j job) (took time.Duration, err error) {
	working, stop := context.WithCancel(ctx)
	defer stop()
	var began clock.Instant
	if j.step == "group" {
		err = c.Consume(working, j.name+"/group", func(share *driftproof.Share) error {
			began = clock.System{}.Now()
			for page, err := range share.Pages(driftproof.PageOptions{}) {
				if j.n -= len(page.Events); err != nil {
					return err
				} else if j.n <= 0 {
					stop()
				}
			}
			return nil
		})
	} else {
		err = c.WorkBlocks(working, j.name+"/out", func(block *driftproof.Block) error {
			began = clock.System{}.Now()
			return block.ReadInbox(j.name+"/in", func(e driftproof.Event) ([]driftproof.Item, error) {
				if int(e.Seq) == j.n {
					stop()
				}
				return []driftproof.Item{{Shard: int(e.Seq) % block.Len(), Subject: e.Subject, Data: e.Data}}, nil
			})
		})
	}
	return clock.System{}.Now().Sub(began), err
}

// jsonClient leaves out the steps that need a session, which bench/interfaces times.
type jsonClient struct{ pbconnect.DriftproofClient }

func dialJSON(addr string) jsonClient {
	return jsonClient{pbconnect.NewDriftproofClient(&http.Client{Transport: new(http.Transport)}, "http://"+addr, connect.WithProtoJSON())}
}

func (c jsonClient) do(ctx context.Context, j job) (time.Duration, error) {
	switch j.step {
	case "publish":
		return c.publish(ctx, j, 1<<20/(j.size+32))
	case "publish-one":
		return c.publish(ctx, j, 1)
	case "read":
		return j.time(func(done int) (int, error) {
			page, err := c.Read(ctx, &pb.ReadRequest{Shard: j.name + "/in/0", From: uint64(done + 1)})
			return len(page.GetEvents()), err
		})
	case "feed":
		return j.time(func(int) (int, error) { return c.countFeed(ctx, j, "") })
	case "lookup":
		return j.time(func(i int) (int, error) { return 1, failure(c.countFeed(ctx, j, j.message(i).Subject)) })
	}
	return 0, errors.ErrUnsupported
}

func (c jsonClient) publish(ctx context.Context, j job, atOnce int) (time.Duration, error) {
	return j.time(func(done int) (int, error) {
		req := &pb.PublishRequest{Inbox: j.name + "/in", Producer: j.step, Number: uint64(done + 1)}
		for i := done; i < min(done+atOnce, j.n); i++ {
			m := j.message(i)
			req.Events, req.Subjects = append(req.Events, m.Data), append(req.Subjects, m.Subject)
		}
		return len(req.Events), failure(c.Publish(ctx, req))
	})
}

func (c jsonClient) countFeed(ctx context.Context, j job, subject string) (n int, err error) {
	for page := new(pb.FeedResponse); err == nil && !page.GetCaughtUp(); {
		page, err = c.Feed(ctx, &pb.FeedRequest{Prefix: j.name + "/in/", Subject: subject, Position: page.GetPosition()})
		for _, s := range page.GetStreams() {
			n += len(s.GetEvents())
		}
	}
	return n, err
}

// asCommand is the first argument with which this program is the driftproof command.
const asCommand = "driftproof"

// commandLine is the address to call. Its times include the start of each process.
type commandLine string

func (addr commandLine) do(ctx context.Context, j job) (time.Duration, error) {
	args, known := map[string]string{
		"publish": "publish @/in --subject truck", "publish-one": "publish @/in --subject parcel", "append": "append @/own --subject truck",
		"read": "read @/in/0 --json", "feed": "feed @/in/ --json", "lookup": "feed @/in/ --json --subject parcel",
	}[j.step]
	if !known {
		return 0, errors.ErrUnsupported
	}
	each := j.n
	if j.step == "publish-one" || j.step == "lookup" {
		each = 1
	}
	var input []byte
	for i := range each {
		input = append(append(input, j.message(i).Data...), '\n')
	}
	args = fmt.Sprint(asCommand, " --no-discovery --addr ", addr, " ", strings.ReplaceAll(args, "@", j.name))
	return j.time(func(int) (int, error) {
		cmd := exec.CommandContext(ctx, os.Args[0], strings.Fields(args)...)
		cmd.Stdin, cmd.Stderr = bytes.NewReader(input), os.Stderr
		return each, cmd.Run()
	})
}

// script runs a program that takes a job as its arguments, and prints the seconds.
func script(addr, interpreter, file string) func(context.Context, job) (time.Duration, error) {
	return func(ctx context.Context, j job) (time.Duration, error) {
		cmd := exec.CommandContext(ctx, interpreter, file, addr, j.step, j.name, strconv.Itoa(j.n), strconv.Itoa(j.size))
		cmd.Stderr = os.Stderr
		out, err := cmd.Output()
		if err != nil {
			return 0, err
		}
		return time.ParseDuration(string(bytes.TrimSpace(out)) + "s")
	}
}
