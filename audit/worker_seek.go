//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftproof/driftproof"
)

// seeker owns one stream outside the audited prefix, and a group that reads it. So it knows what each page must hold.
type seeker struct {
	*workerCmd
	client *driftproof.Client
	lease  *driftproof.Lease
	group  string
}

// workSeeker moves groups and frees them, again and again. No fault may strike this worker, since a consumer that
// loses its share may repeat a page. Only a vouch takes it away.
func (w *workerCmd) workSeeker(ctx context.Context) error {
	client, err := dial(ctx, w.config)
	if err != nil {
		return err
	}
	defer client.Close()
	for sleep(ctx, time.Second) {
		err := w.rec.throughVouches("worker-errors", func() (err error) {
			s := seeker{workerCmd: w, client: client, group: "seek-" + w.rec.newID()}
			if s.lease, err = client.Acquire(ctx, s.group+"-events/0"); err != nil {
				return err
			}
			if err := s.play(ctx); ctx.Err() == nil && !errors.Is(err, driftproof.ErrUnavailable) {
				return err
			}
			return nil
		}, driftproof.ErrRefused) // a recovery refuses a trim or a skip from before it
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *seeker) play(ctx context.Context) error {
	admin, shard, began := s.client.Admin(), s.lease.Shard(), now()
	appendTen := func() error {
		_, err := s.lease.Append(nil, make([][]byte, 10)...)
		return err
	}
	expect := func(what string, own bool, want ...string) func() error {
		return func() error {
			got, err := s.catchUp(ctx, own)
			note := fmt.Sprintf("%s, %s: got %v, want %v", s.group, what, got, want)
			lacks := slices.ContainsFunc(want, func(item string) bool { return !slices.Contains(got, item) })
			if err == nil && !lacks && len(got) > len(want) {
				s.rec.add(entry{Kind: kindUpset, Began: began, Check: "seek", Note: note})
			} else if err == nil {
				s.rec.probe("seek", slices.Equal(got, want), "%s", note)
			}
			return err
		}
	}
	seek := func(o driftproof.SeekOptions) func() error {
		return func() error { return admin.Seek(ctx, s.group, o) }
	}
	for _, step := range []func() error{
		appendTen,
		func() error {
			return admin.PutGroup(ctx, driftproof.Group{Name: s.group, Prefix: s.group + "-events", Shares: 1, RebalanceDelay: time.Millisecond})
		},
		func() error { return admin.SkipEvent(ctx, s.group, shard, 7) },
		expect("with one event skipped", false, slices.Concat(numbers(1, 6), numbers(8, 10), []string{"missed below 8"})...),
		appendTen,
		expect("after an orderly handover", false, numbers(11, 20)...),
		seek(driftproof.SeekOptions{Start: true}),
		expect("from the start", false, numbers(1, 20)...),
		expect("from an empty position of its own", true, numbers(1, 20)...),
		appendTen, seek(driftproof.SeekOptions{Now: true}), appendTen,
		expect("from now", false, numbers(31, 40)...),
		appendTen,
		func() error { return s.rec.trim(ctx, s.client, s.Seed, shard, 45) },
		expect("before trimmed events", false, "trimmed"),
		func() error { return admin.SkipTrimmed(ctx, s.group, false) },
		expect("past trimmed events", false, append(numbers(45, 50), "missed below 45")...),
		func() error { return errors.Join(admin.RetirePool(ctx, s.group), s.lease.Release(ctx)) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func numbers(first, last int) (all []string) {
	for n := first; n <= last; n++ {
		all = append(all, fmt.Sprint(n))
	}
	return all
}

// catchUp joins the group, reads until it has caught up or meets trimmed events, and leaves in good order.
// It lists the events' numbers, and then what it was told that it missed.
func (s *seeker) catchUp(ctx context.Context, ownPosition bool) ([]string, error) {
	consuming, cancel := context.WithCancel(ctx)
	defer cancel()
	var got, missed []string
	err := s.client.Consume(consuming, s.group, func(share *driftproof.Share) error {
		pages := share.Pages(driftproof.PageOptions{})
		if ownPosition {
			pages = share.PagesFrom(nil, driftproof.PageOptions{})
		}
		for page, err := range pages {
			if trimmed := (*driftproof.TrimmedError)(nil); errors.As(err, &trimmed) {
				got = append(got, "trimmed")
				cancel()
			}
			if err != nil {
				return err
			}
			for _, event := range page.Events {
				got = append(got, fmt.Sprint(event.Seq))
			}
			for _, m := range page.Missed {
				missed = append(missed, fmt.Sprint("missed below ", m.Before))
			}
			if page.CaughtUp {
				cancel()
			}
		}
		return nil
	})
	if errors.Is(err, context.Canceled) && !errors.Is(err, driftproof.ErrUnavailable) {
		err = nil
	}
	return append(got, missed...), errors.Join(err, ctx.Err())
}
