package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof"
)

type inboxCmd struct {
	Create inboxCreateCmd `cmd:"" help:"Create an inbox, or let one remember more producers."`
	List   inboxListCmd   `cmd:"" help:"List the inboxes."`
	Delete inboxDeleteCmd `cmd:"" help:"Delete an inbox that never stored an event."`
}

func (inboxCmd) Help() string {
	return `An inbox is the streams NAME/0 and on, which have no holder. Any key that may write there can publish to it, and each event's subject chooses its stream.

Examples:

    driftproof inbox create arrivals --partitions 16
    driftproof inbox list`
}

type inboxCreateCmd struct {
	Name       string `arg:"" help:"The inbox's name."`
	Partitions int    `required:"" placeholder:"N" help:"How many streams it has: as many as the pool that reads it has partitions. It cannot change."`
	Producers  int    `placeholder:"N" help:"How many producers it remembers, so as to store their retries once. The default is 65536."`
}

func (c inboxCreateCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		_, err := client.Admin().Pool(ctx, c.Name)
		if err := checkNewPool(c.Name, err); err != nil {
			return err
		}
		err = client.Admin().PutInbox(ctx, driftproof.Inbox(c))
		if err == nil {
			a.out.printf("The inbox %[1]s has the partitions %[1]s/0 to %[1]s/%[2]d.\n", c.Name, c.Partitions-1)
		}
		return err
	})
}

type inboxView struct {
	Name           string `json:"name"`
	Partitions     int    `json:"partitions"`
	Producers      int    `json:"producers"`
	NamedProducers int    `json:"named_producers"`
	ProducersLimit int    `json:"producers_limit"`
}

func (v inboxView) cells() []any {
	return []any{v.Name, v.Partitions, v.Producers, v.NamedProducers, v.ProducersLimit}
}

type inboxDeleteCmd struct {
	Name string `arg:"" help:"The inbox's name."`
}

func (c inboxDeleteCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		info, err := client.Admin().Pool(ctx, c.Name)
		if errors.Is(err, driftproof.ErrNotFound) || err == nil && !isInbox(info) {
			return fmt.Errorf("there is no inbox %q", c.Name)
		} else if err != nil {
			return err
		} else if err = client.Admin().DeletePool(ctx, c.Name); err == nil {
			a.out.printf("The inbox %s is deleted.\n", c.Name)
		}
		return err
	})
}

type inboxListCmd struct{ format }

func (c inboxListCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		pools, err := client.Admin().Pools(ctx)
		if err != nil {
			return err
		}
		inboxes := slices.DeleteFunc(pools, func(p driftproof.PoolInfo) bool { return !isInbox(p) })
		return list(a.out, c.format, "INBOX PARTITIONS PRODUCERS NAMED LIMIT", inboxes, func(p driftproof.PoolInfo) inboxView {
			return inboxView{p.Name, p.Inbox.Partitions, p.Inbox.Remembered, p.Inbox.Named, p.Inbox.Producers}
		})
	})
}

func isInbox(p driftproof.PoolInfo) bool { return p.Inbox != nil }
