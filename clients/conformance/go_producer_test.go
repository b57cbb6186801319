package conformance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
)

func (d *goDriver) publishOrClose(ctx context.Context, client *driftproof.Client, c command) (r reply, err error) {
	producer := d.producer.Load()
	switch c.Op {
	case "producer":
		producer, err = client.NewProducer(ctx, c.Pool, driftproof.ProducerOptions{ID: c.Shard, First: uint64(c.From)})
		d.producer.Store(producer)
	case "publish":
		var messages []driftproof.Message
		for _, e := range c.Events {
			messages = append(messages, driftproof.Message{Data: []byte(e)})
		}
		err = producer.Publish(ctx, messages...)
	case "produce":
		err = d.produce(ctx, producer, c)
	case "flush_producer":
		next, err := producer.Flush(ctx)
		return reply{Next: driftproof.Seq(next)}, err
	case "close":
		err = client.Close()
	case "work_and_close":
		err = client.Work(ctx, c.Pool, func(l *driftproof.Lease) error {
			for range c.Items {
				if err := cmp.Or(l.Send(ctx, nil, []byte("scan")), producer.Send(ctx, driftproof.Message{Data: []byte("scan")})); err != nil {
					return err
				}
			}
			return client.Close() // which complains of this handler
		})
	default:
		err = fmt.Errorf("there is no command %q", c.Op)
	}
	return r, err
}

func (d *goDriver) produce(ctx context.Context, producer *driftproof.Producer, c command) error {
	for n := 1; n <= c.Items || c.Items == 0; {
		bounded, cancel := context.WithTimeout(ctx, cmp.Or(time.Duration(c.EventMs)*time.Millisecond, time.Hour))
		err := producer.Send(bounded, driftproof.Message{Data: fmt.Append(nil, n, strings.Repeat(" ", c.Size))})
		if cancel(); err == nil {
			d.say(reply{Stored: "taken", Seq: driftproof.Seq(n)})
			n++
		} else if !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
	}
	return nil
}
