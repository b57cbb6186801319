package fleet

import (
	"context"
	"fmt"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/testing/lab/record"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

// trimmedStream lies outside the pool, so that its trims cannot overtake a reader.
const trimmedStream = "trimmed"

// trimSteadily appends to a stream and trims it, again and again, and checks what is left each time.
func (r *readers) trimSteadily(ctx context.Context, c *driftproof.Client) {
	var lease *driftproof.Lease
	for at := time.Duration(0); at < r.source.End() && r.sleepUntil(ctx, at); {
		var err error
		if lease == nil {
			lease, err = c.Acquire(ctx, trimmedStream)
		}
		if err == nil {
			err = r.trimOnce(ctx, c, lease)
		}
		if err != nil && lease != nil {
			lease.StartRelease()
			lease = nil
		}
		if err != nil {
			retry(ctx, "trim", err)
		}
		at = r.elapsed(record.Now()) + r.Scenario.History.TrimEvery.Duration
	}
}

func (r *readers) trimOnce(ctx context.Context, c *driftproof.Client, lease *driftproof.Lease) error {
	last := lease.Next() + 1
	kept := fmt.Append(nil, last)
	if _, err := lease.Append(nil, []byte("to be trimmed"), kept); err != nil {
		return err
	}
	if _, err := c.Admin().Forced().TrimWithMark(ctx, trimmedStream, last, "any"); err != nil {
		return err
	}
	var got []string
	for e, err := range c.Read(ctx, trimmedStream, driftproof.ReadOptions{}) {
		if err != nil {
			return err
		}
		got = append(got, fmt.Sprintf("%d=%s", e.Seq, e.Data))
	}
	if len(got) != 1 || got[0] != fmt.Sprintf("%d=%s", last, kept) {
		r.record.Violation("promise 2: after a trim before number %d, %s holds %q", last, trimmedStream, got)
	}
	return nil
}

// erase counts as unfinished work, so a run whose erasure never ends fails.
func (r *readers) erase(ctx context.Context, c *driftproof.Client) {
	due := r.Scenario.Warmup.Duration + r.Scenario.History.EraseAt.Duration
	if due >= r.source.End() || !r.sleepUntil(ctx, due) {
		return
	}
	r.tails.Add(1)
	for err := c.Admin().Erase(ctx); err != nil; err = c.Admin().Erase(ctx) {
		if !retry(ctx, "erase", err) {
			return
		}
	}
	r.measure(record.Erasure, due, record.Now())
	r.tails.Add(-1)
}

// feedPrefix gives a new prefix one event, and times the feed of that prefix from the oldest event of all.
func (r *readers) feedPrefix(ctx context.Context, c *driftproof.Client, prefix string, block scenario.Reader) {
	if due := r.startOf(block); due >= r.source.End() || !r.sleepUntil(ctx, due) {
		return
	}
	r.tails.Add(1)
	for err := r.feedPrefixOnce(ctx, c, prefix); err != nil; err = r.feedPrefixOnce(ctx, c, prefix) {
		if !retry(ctx, "feed a small prefix", err) {
			return
		}
	}
	r.tails.Add(-1)
}

func (r *readers) feedPrefixOnce(ctx context.Context, c *driftproof.Client, prefix string) error {
	name := prefix + "1"
	lease, err := c.Acquire(ctx, name)
	if err != nil {
		return err
	}
	defer lease.StartRelease()
	if lease.Next() == 1 {
		if _, err := lease.Append(nil, []byte(name)); err != nil {
			return err
		}
	}
	var got []string
	began := record.Now()
	for page, err := range c.Feed(ctx, driftproof.FeedOptions{Prefix: prefix}) {
		if err != nil {
			return err
		}
		for _, e := range page.Events {
			got = append(got, fmt.Sprintf("%s %d %s", e.Shard, e.Seq, e.Data))
		}
	}
	var took record.Histogram
	took.Add(record.Now().Sub(began))
	r.merge(record.PrefixFeed, &took)
	if len(got) != 1 || got[0] != name+" 1 "+name {
		r.record.Violation("promise 2: the feed of %s, which has one event, delivered %q", prefix, got)
	}
	return nil
}
