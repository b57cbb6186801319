//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof"
)

// A relay is an inbox with a short age limit, and a pool that copies each of its partitions into one shard. The limit must wait for
// the pool, so the copies have all that was published. Each copy ends with the number of its event, which for the counted relay comes from
// the worker's state. The plain relay's limit also waits for a consumer group.
const (
	plainRelay, countedRelay = "relay-plain", "relay-counted"
	copySuffix               = "-copy"
	relayStates, relayGroup  = "relay-state", "relay-group"
	relayAge                 = 2 * time.Second
)

var relays = []string{plainRelay, countedRelay}

// relay publishes to the relays in every way that the manual gives, and copies them. The workers in other languages do the same.
func (w *workerCmd) relay(ctx context.Context) error {
	client, err := dial(ctx, w.config)
	if err != nil {
		return err
	}
	defer client.Close()
	group, ctx := errgroup.WithContext(ctx)
	work := func(f func() error) { group.Go(func() error { return w.mayGiveUp(ctx, f) }) }
	work(func() error { return client.WorkBlocks(ctx, plainRelay+copySuffix, w.copyPlain) })
	work(func() error { return client.Consume(ctx, relayGroup, w.followRelay) })
	if !w.Earlier {
		work(func() error { return client.WorkBlocks(ctx, countedRelay+copySuffix, w.copyCounted) })
	}
	for i, inbox := range relays {
		p := publisher{w, client, inbox, random(w.Seed, w.rec.who+inbox)}
		group.Go(func() error {
			// A release before 0.7.0 may publish only under ids that the inbox issues, once the upgrade is finished.
			named := i == 0 && !w.Earlier
			return w.rec.throughVouches("worker-errors", func() error { return p.publish(ctx, named) }, driftproof.ErrConflict)
		})
	}
	return group.Wait()
}

type publisher struct {
	*workerCmd
	client *driftproof.Client
	inbox  string
	rng    *rand.Rand
}

// publish goes on until ctx ends. With a name it resumes, and now and then replays a file.
func (p publisher) publish(ctx context.Context, named bool) error {
	var options driftproof.ProducerOptions
	if named {
		options = driftproof.ProducerOptions{ID: p.Name, Resume: true}
	}
	producer, err := p.client.NewProducer(ctx, p.inbox, options)
	for err == nil && sleep(ctx, 50*time.Millisecond) {
		if err = p.sendUpTo(ctx, producer, producer.Next()+1+p.rng.Uint64N(20), 0); err == nil && named && p.rng.IntN(20) == 0 {
			err = p.replay(ctx)
		}
	}
	return err
}

// sendUpTo publishes the events below a number. The one numbered forged gets bytes that no stream may have.
func (p publisher) sendUpTo(ctx context.Context, producer *driftproof.Producer, end, forged uint64) (err error) {
	for n := producer.Next(); n < end && err == nil; n++ {
		event := publishedEvent(producer.ID(), n)
		if n == forged {
			event.Data = []byte("forged 0")
		}
		err = producer.Send(ctx, event)
	}
	if err == nil {
		_, err = producer.Flush(ctx)
	}
	if err == nil && forged == 0 {
		p.rec.add(entry{Kind: kindPublished, Shard: p.inbox, Producer: producer.ID(), Seq: end})
	}
	return err
}

// replay publishes a file three times: in part, whole, and then with one event changed, which must be refused.
func (p publisher) replay(ctx context.Context) error {
	id, part := p.rec.newID(), 2+p.rng.Uint64N(40)
	whole := part + p.rng.Uint64N(20)
	send := func(end, forged uint64) error {
		producer, err := p.client.NewProducer(ctx, p.inbox, driftproof.ProducerOptions{ID: id})
		if err != nil {
			return err
		}
		return p.sendUpTo(ctx, producer, end, forged)
	}
	for _, end := range []uint64{part, whole} {
		if err := send(end, 0); err != nil {
			return err
		}
	}
	err := send(whole+p.rng.Uint64N(3), 1+p.rng.Uint64N(whole-1))
	if err == nil || errors.Is(err, driftproof.ErrConflict) {
		p.rec.probe("inbox-forged", err != nil, "other events were confirmed under the numbers of %s", id)
		return nil
	}
	return err
}

func copyOf(b *driftproof.Block, e driftproof.Event, number uint64) []driftproof.Item {
	return []driftproof.Item{{Shard: b.First(), Subject: e.Subject, Data: fmt.Appendf(nil, "%s %d", e.Data, number)}}
}

func (w *workerCmd) copyPlain(b *driftproof.Block) error {
	return w.handled(b.ReadInbox(plainRelay, func(e driftproof.Event) ([]driftproof.Item, error) { return copyOf(b, e, uint64(e.Seq)), nil }))
}

// followRelay only keeps the group moving. It must never be told of a trim.
func (w *workerCmd) followRelay(share *driftproof.Share) error {
	for _, err := range share.Pages(driftproof.PageOptions{}) {
		if err != nil {
			if share.Draining().Err() != nil && !errors.As(err, new(*driftproof.TrimmedError)) {
				return err
			}
			return w.handled(err)
		}
	}
	return w.handled(nil)
}

// handled requires that only the end of its lease stops a relay's reader.
func (w *workerCmd) handled(err error) error {
	w.rec.probe("relay", err == nil || errors.Is(err, driftproof.ErrLost) || errors.Is(err, driftproof.ErrSessionEnded) || errors.Is(err, driftproof.ErrClosed), "%v", err)
	return err
}
