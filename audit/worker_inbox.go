//go:build linux

package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
)

// A producer's event n has the subject n mod subjects. So whoever reads one subject knows which event of each producer is due next.
const inboxName, inboxPartitions, subjects = "inbox-of-audit", 4, 16

func publishedEvent(producer string, n uint64) driftproof.Message {
	return driftproof.Message{Subject: fmt.Sprint(n % subjects), Data: fmt.Append(nil, producer, " ", n)}
}

// produce publishes under the worker's name, through the Go client and over HTTP by turns. Each turn begins with events that are stored already.
// If the inbox cannot compare those, it begins again with the last that the inbox has, which it always can.
func (w *workerCmd) produce(ctx context.Context) error {
	client, err := dial(ctx, w.config)
	if err != nil {
		return err
	}
	defer client.Close()
	resumed, err := client.NewProducer(ctx, inboxName, driftproof.ProducerOptions{ID: w.Name, Resume: true})
	if err != nil {
		return err
	}
	rng, web := random(w.Seed, w.rec.who), newAPI(&w.Target, "http")
	for next := resumed.Next(); ctx.Err() == nil; {
		first, end := next-rng.Uint64N(min(next, 5)), next+1+rng.Uint64N(4*w.Batch)
		overHTTP := rng.IntN(3) == 0
		publish := func(first uint64) error {
			if overHTTP {
				return w.publishOverHTTP(web, first, end)
			}
			return w.publish(ctx, client, first, end)
		}
		err := w.rec.throughVouches("worker-errors", func() error {
			refusal := publish(first)
			if refusal == nil || first == 1 || !strings.Contains(refusal.Error(), "cannot compare") {
				return refusal
			}
			resumed, err := client.NewProducer(ctx, inboxName, driftproof.ProducerOptions{ID: w.Name, Resume: true})
			if err != nil {
				return err
			} else if first >= resumed.Next()-1 {
				return refusal
			}
			return publish(resumed.Next() - 1)
		}, driftproof.ErrConflict) // a recovery stops a named producer
		if err != nil {
			return err
		}
		next = end
		w.rec.add(entry{Kind: kindPublished, Producer: w.Name, Seq: next})
	}
	return nil
}

func (w *workerCmd) publish(ctx context.Context, client *driftproof.Client, first, end uint64) error {
	producer, err := client.NewProducer(ctx, inboxName, driftproof.ProducerOptions{ID: w.Name, First: first})
	for n := first; n < end && err == nil; n++ {
		err = producer.Send(ctx, publishedEvent(w.Name, n))
		sleep(ctx, time.Second/time.Duration(w.Rate))
	}
	if err == nil {
		_, err = producer.Flush(ctx)
	}
	return err
}

func (w *workerCmd) publishOverHTTP(web api, first, end uint64) error {
	var events [][]byte
	var about []string
	for n := first; n < end; n++ {
		events, about = append(events, publishedEvent(w.Name, n).Data), append(about, publishedEvent(w.Name, n).Subject)
	}
	opened := web.call("Publish", object{"inbox": inboxName, "producer": w.Name})
	r := web.call("Publish", object{"inbox": inboxName, "producer": w.Name, "mark": opened.Mark, "number": first, "events": events, "subjects": about})
	if strings.Contains(r.refusal, "CONFLICT") {
		return fmt.Errorf("%w: %s", driftproof.ErrConflict, r.refusal)
	} else if r.Next != end {
		return fmt.Errorf("publishing %d to %d over HTTP gave the next number %d: %s", first, end-1, r.Next, r.refusal)
	}
	return nil
}

// find reads each subject in the inbox, again and again.
func (w *workerCmd) find(ctx context.Context) error {
	client, err := dial(ctx, w.config)
	if err != nil {
		return err
	}
	defer client.Close()
	for i := uint64(0); err == nil && (i < subjects || !w.Final); i++ {
		if err = w.findSubject(ctx, client, "", inboxName, i%subjects); !w.Final {
			sleep(ctx, 200*time.Millisecond)
		}
	}
	return err
}

func (w *workerCmd) findSubject(ctx context.Context, client *driftproof.Client, relay, streams string, subject uint64) error {
	found := entry{Kind: kindFound, Shard: relay, Began: now(), Seq: subject, Found: map[string][]stretch{}}
	for page, err := range client.Feed(ctx, driftproof.FeedOptions{Prefix: streams, Subject: fmt.Sprint(subject)}) {
		if err != nil {
			return err
		}
		for _, e := range page.Events {
			var producer string
			var n uint64
			_, _ = fmt.Sscan(string(e.Data), &producer, &n) // the check refuses the number 0
			found.Found[producer] = join(found.Found[producer], n, subjects)
		}
	}
	w.rec.add(found)
	return nil
}
