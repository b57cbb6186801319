package cli

import (
	"context"
	"errors"
	"slices"

	"github.com/driftproof/driftproof"
)

type eraseCmd struct {
	format
	NoWait bool `help:"Return at once. The erasure goes on."`
	Resume bool `help:"Begin no erasure, and follow the latest one."`
}

func (eraseCmd) Help() string {
	return `A trim makes events unreadable at once, but their bytes can stay on disk. This removes all events trimmed so far from every node's disk and from the archive, while appends go on. It waits until they are gone, whatever --timeout says. That takes every node, so start or remove any that is down.

Copies of folders, the disks of removed nodes, backup files and all that is left of a cluster that this one was restored from are yours to delete. For backups in a folder or a bucket, see 'driftproof backups prune --help'.

Example:

    driftproof trim orders/7 --before 1000
    driftproof erase`
}

type erasureView struct {
	Index   uint64   `json:"index"`
	Done    bool     `json:"done"`
	Waiting []string `json:"waiting"`
	// NotReached is left out unless the cluster was restored.
	NotReached []string `json:"not_reached,omitempty"`
}

func (c eraseCmd) Run(a *app) error {
	return a.withClient(func(client *driftproof.Client) error {
		var e driftproof.Erasure
		find := client.Admin().BeginErasure
		if c.Resume {
			find = client.Admin().Erasure
		}
		if err := a.within(func(ctx context.Context) (err error) {
			if e, err = find(ctx); err == nil && !c.Resume {
				var latest driftproof.Erasure
				latest, err = client.Admin().Erasure(ctx)
				e.NotReached = latest.NotReached
			}
			return err
		}); err != nil {
			return err
		}
		if e.Index == 0 {
			return errors.New("this cluster has never had an erasure: run `driftproof erase` without --resume")
		}
		var shown []string
		show := func(waiting []string) {
			for _, wait := range waiting {
				if !c.JSON && !slices.Contains(shown, wait) {
					a.out.printf("Waiting for %s.\n", wait)
				}
			}
			shown = waiting
			_ = a.out.Flush() // the last line fails too
		}
		if show(e.Waiting); !c.NoWait {
			if err := client.Admin().AwaitErasure(a.ctx, e.Index, show); err != nil {
				return a.explain(a.ctx, err)
			}
			e.Done, e.Waiting = true, nil
		}
		switch {
		case c.JSON:
			return a.out.json(erasureView{e.Index, e.Done, append([]string{}, e.Waiting...), e.NotReached})
		case e.Done && len(e.NotReached) > 0:
			a.out.printf("Every event that was trimmed before log index %d is gone from this cluster's own disks and archived runs.\n", e.Index)
			a.out.printf("The cluster was restored from a backup, and the erasure has not reached the following. Unless you have done so, delete it once nothing runs on it:\n")
			for _, left := range e.NotReached {
				a.out.printf("  %s\n", left)
			}
		case e.Done:
			a.out.printf("Every event that was trimmed before log index %d is gone from all disks and from the archive.\n", e.Index)
		default:
			a.out.printf("The erasure of log index %d is under way. Follow it with `driftproof erase --resume`.\n", e.Index)
		}
		return nil
	})
}
