//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof"
)

func createRelays(ctx context.Context, client *driftproof.Client) (err error) {
	const delay = 500 * time.Millisecond
	for _, inbox := range relays {
		err = errors.Join(err, client.Admin().PutInbox(ctx, driftproof.Inbox{Name: inbox, Partitions: inboxPartitions}),
			client.Admin().PutPool(ctx, driftproof.Pool{Name: inbox + copySuffix, Shards: inboxPartitions, Partitions: inboxPartitions, RebalanceDelay: delay}))
	}
	return errors.Join(err, client.Admin().PutGroup(ctx, driftproof.Group{Name: relayGroup, Prefix: plainRelay + "/", Shares: 2, RebalanceDelay: delay}))
}

func (c *cluster) finishRelays() error {
	return finish(c.client("last-relay", "admin", "worker", "--relay", "--final", "--lease=10s", "--for=5m"))
}

// finishRelays copies what is left once the producers have stopped, and reads the copies.
func (w *workerCmd) finishRelays(ctx context.Context) error {
	client, err := dial(ctx, w.config)
	if err != nil {
		return err
	}
	defer client.Close()
	copying, cancel := context.WithCancel(ctx)
	var copiers errgroup.Group
	copiers.Go(func() error { return client.WorkBlocks(copying, plainRelay+copySuffix, w.copyPlain) })
	copiers.Go(func() error { return client.WorkBlocks(copying, countedRelay+copySuffix, w.copyCounted) })
	defer func() {
		cancel()
		_ = copiers.Wait() // the copies show what they have done
	}()
	var comparing sync.WaitGroup
	for i := range len(relays) * inboxPartitions {
		comparing.Go(func() {
			err := retry(func() error { return w.compareCopy(ctx, client, relays[i/inboxPartitions], i%inboxPartitions) })
			w.rec.probe("relay", err == nil, "%v", err)
		})
	}
	comparing.Wait()
	for _, inbox := range relays {
		for subject := range uint64(subjects) {
			if err := w.findSubject(ctx, client, inbox, inbox+copySuffix, subject); err != nil {
				return err
			}
		}
	}
	return nil
}

// compareCopy requires that event n of a copy comes from event n of its partition, through the last. A partition that the limit
// has trimmed counts as a case of the check relay-trimmed.
func (w *workerCmd) compareCopy(ctx context.Context, client *driftproof.Client, inbox string, partition int) error {
	info, err := client.Describe(ctx, fmt.Sprintf("%s/%d", inbox, partition))
	if err != nil {
		return err
	}
	e := entry{Kind: kindCopied, Shard: info.Shard, Seq: uint64(info.Next), Count: uint64(info.First - 1)}
	next := driftproof.Seq(1)
	for copied, err := range client.Read(ctx, fmt.Sprintf("%s%s/%d", inbox, copySuffix, partition), driftproof.ReadOptions{From: 1}) {
		if err != nil {
			return err
		}
		var producer string
		var number, source uint64
		_, _ = fmt.Sscan(string(copied.Data), &producer, &number, &source) // the check refuses the number 0
		e.Copied, next = join(e.Copied, source, 1), copied.Seq+1
	}
	if next < info.Next {
		return fmt.Errorf("%s has %d events, and its copy only %d", info.Shard, info.Next-1, next-1)
	}
	w.rec.add(e)
	return nil
}

// planRelays adds a relay worker for each language.
func (r *runCmd) planRelays(c *cluster, label string, languages Languages, more ...string) (planned []*process) {
	for _, kind := range append(languages.given(), "go") {
		name := label + "relay-" + kind
		args := slices.Concat([]string{"worker", "--relay", "--kind", kind, fmt.Sprint("--seed=", r.Seed)}, languages.flags(), more)
		planned = append(planned, c.newProcess(name, c.client(name, "admin", args...)...))
	}
	return planned
}
