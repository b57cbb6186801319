package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
)

type poolCmd struct {
	Create   poolCreateCmd   `cmd:"" help:"Create a pool."`
	Grow     poolGrowCmd     `cmd:"" help:"Add shards to a pool."`
	Set      poolSetCmd      `cmd:"" help:"Change how a pool is balanced."`
	List     poolListCmd     `cmd:"" help:"List the pools."`
	Describe poolDescribeCmd `cmd:"" help:"Show how a pool is balanced, with each worker's shards and load."`
	Blocks   poolBlocksCmd   `cmd:"" help:"Show each block's holder and cursor, and how long ago that was stored."`
	Seek     poolSeekCmd     `cmd:"" help:"Set or clear the cursor of a block or a shard."`
	Shrink   poolShrinkCmd   `cmd:"" help:"Give back a pool's last shards, if they have never stored an event."`
	Delete   poolDeleteCmd   `cmd:"" help:"Delete a pool that has never stored an event."`
	poolStateCmds
}

func (poolCmd) Help() string {
	return `A pool's shards are named POOL/0, POOL/1 and so on. The cluster assigns them to the workers that join it, evenly by number and by load. A shard that has stored an event stays for good.

Examples:

    driftproof pool create scans --shards 1024 --block 8
    driftproof pool create docks --shards 2000000 --partitions 64
    driftproof pool grow scans --shards 2048
    driftproof pool pause scans`
}

type poolCreateCmd struct {
	Name           string        `arg:"" help:"The pool's name."`
	Shards         int           `required:"" placeholder:"N" help:"How many shards it has."`
	Block          int           `placeholder:"N" help:"How many adjacent shards go to one worker together: 1 unless given. It cannot change."`
	Partitions     int           `placeholder:"N" help:"Split the shards into this many equal blocks, one for each partition of a source. Each is assigned as one lease with one cursor."`
	MaxPerWorker   int           `placeholder:"N" help:"The most shards that one worker gets."`
	RebalanceDelay time.Duration `placeholder:"DURATION" help:"How long the set of workers must be calm before shards move."`
	// ByCount is off for the reason that driftproof.Pool gives.
	ByCount bool `help:"Give each worker the same number of shards, whatever their load."`
	Adopt   bool `help:"Take over the streams that already have its shards' names."`
	Paused  bool `help:"Assign nothing until it is resumed, so that its shards can be imported by name."`
}

func (poolCreateCmd) Help() string {
	return "If the pool exists, it keeps each setting that is not given."
}

func (c poolCreateCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		old, err := client.Admin().Pool(ctx, c.Name)
		if err == nil && old.Shards != c.Shards {
			return fmt.Errorf("the pool %q exists, with %d shards; `driftproof pool grow` adds more", c.Name, old.Shards)
		} else if err == nil && c.Paused && old.State != driftproof.PoolPaused {
			return fmt.Errorf("the pool %q exists, and is %s; `driftproof pool pause` pauses it", c.Name, old.State)
		} else if err := checkNewPool(c.Name, err); err != nil {
			return err
		}
		return putPool(ctx, a, client, driftproof.Pool{Name: c.Name, Shards: c.Shards, Block: c.Block, Partitions: c.Partitions,
			MaxPerWorker: cmp.Or(c.MaxPerWorker, old.MaxPerWorker), RebalanceDelay: cmp.Or(c.RebalanceDelay, old.RebalanceDelay),
			ByCount: c.ByCount || old.ByCount, Adopt: c.Adopt, StartPaused: c.Paused})
	})
}

// checkNewPool takes the error from looking a pool or a group up. It refuses to let a slip of the hand create one.
func checkNewPool(name string, lookup error) error {
	if !errors.Is(lookup, driftproof.ErrNotFound) {
		return lookup
	}
	meant := strings.TrimRight(strings.TrimSpace(name), "/ ")
	if meant == name {
		return nil
	}
	advice := fmt.Sprintf("did you mean %q?", meant)
	if meant == "" {
		advice = "is a variable not set?"
	}
	return misuse(fmt.Errorf("the name %q would give shards such as %q: %s", name, name+"/0", advice))
}

type poolGrowCmd struct {
	Name   string `arg:"" help:"The pool's name."`
	Shards int    `required:"" placeholder:"N" help:"How many shards it has afterward."`
	Force  bool   `help:"Grow a pool that reads an inbox, though its workers then stop."`
}

func (c poolGrowCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		info, err := client.Admin().Pool(ctx, c.Name)
		if err != nil {
			return err
		}
		if c.Shards < info.Shards {
			return fmt.Errorf("the pool %q has %d shards and cannot shrink by growing; --shards is the new total", c.Name, info.Shards)
		}
		if err := checkFitsInbox(info, c.Shards); err != nil && !c.Force {
			return err
		}
		if info.Shards = c.Shards; info.Partitions > 0 {
			if info.Partitions = c.Shards / info.Block; c.Shards%info.Block != 0 {
				return fmt.Errorf("the pool %q has partitions, so it grows by whole blocks of %d shards", c.Name, info.Block)
			}
		}
		return putPool(ctx, a, client, info.Pool)
	})
}

// checkFitsInbox fails if a pool of another size would stop the workers that read its inbox. A server of 0.7 says only which inbox that is.
func checkFitsInbox(p driftproof.PoolInfo, shards int) error {
	if p.InboxPartitions == 0 && p.Backlog.Inbox == "" || shards == p.Shards || shards == p.InboxPartitions*p.Block {
		return nil
	}
	return fmt.Errorf("the pool %q reads an inbox, whose partitions cannot change, so its workers would stop: "+
		"make a new inbox and a new pool, or add --force if it is done with that inbox", p.Name)
}

func putPool(ctx context.Context, a *app, client *driftproof.Client, p driftproof.Pool) error {
	err := client.Admin().PutPool(ctx, p)
	if err == nil {
		printShardsOf(a, p.Name, p.Shards)
	}
	return err
}

type poolShrinkCmd struct {
	Name   string `arg:"" help:"The pool's name."`
	Shards int    `required:"" placeholder:"N" help:"How many shards it keeps. None of the others may be held, so pause the pool first."`
	Force  bool   `help:"Shrink a pool that reads an inbox, though its workers then stop."`
}

func (c poolShrinkCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		admin := client.Admin()
		info, err := admin.Pool(ctx, c.Name)
		if err == nil && !c.Force {
			err = checkFitsInbox(info, c.Shards)
		}
		if err != nil {
			return err
		}
		if err = admin.ShrinkPool(ctx, c.Name, c.Shards); err == nil {
			printShardsOf(a, c.Name, c.Shards)
		}
		return err
	})
}

func printShardsOf(a *app, pool string, shards int) {
	a.out.printf("The pool %[1]s has the shards %[1]s/0 to %[1]s/%[2]d.\n", pool, shards-1)
}

type poolDeleteCmd struct {
	Name string `arg:"" help:"The pool's name."`
}

func (poolDeleteCmd) Help() string {
	return "The pool gives back its name and all its shards, and its cursors are dropped. Stop its workers first. A pool that has stored an event can only be retired."
}

func (c poolDeleteCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		err := client.Admin().DeletePool(ctx, c.Name)
		if err == nil {
			a.out.printf("The pool %s is deleted.\n", c.Name)
		}
		return err
	})
}

type poolView struct {
	Name             string      `json:"name"`
	Shards           int         `json:"shards"`
	Block            int         `json:"block"`
	MaxPerWorker     int         `json:"max_per_worker"`
	RebalanceDelayMs int64       `json:"rebalance_delay_ms"`
	Workers          int         `json:"workers"`
	Held             int         `json:"held"`
	Recalling        int         `json:"recalling"`
	LeastPerWorker   int         `json:"least_per_worker"`
	MostPerWorker    int         `json:"most_per_worker"`
	Grants           uint64      `json:"grants"`
	Partitions       int         `json:"partitions"`
	State            string      `json:"state"`
	OnProbation      int         `json:"on_probation"`
	Failing          int         `json:"failing"`
	ByCount          bool        `json:"by_count"`
	Backlog          backlogView `json:"backlog,omitzero"`
}

func viewPool(p driftproof.PoolInfo) poolView {
	return poolView{p.Name, p.Shards, p.Block, p.MaxPerWorker, p.RebalanceDelay.Milliseconds(), p.Workers, p.Held, p.Recalling, p.LeastPerWorker, p.MostPerWorker, p.Grants,
		p.Partitions, string(p.State), p.OnProbation, p.Failing, p.ByCount, viewBacklog(p.Backlog)}
}

func (p poolView) cells() []any { return []any{p.Name, p.Shards, p.Held, p.Workers, p.State} }

type poolListCmd struct{ format }

func (c poolListCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		pools, err := client.Admin().Pools(ctx)
		if err != nil {
			return err
		}
		return list(a.out, c.format, "POOL SHARDS HELD WORKERS STATE", slices.DeleteFunc(pools, isInbox), viewPool)
	})
}

type poolDescribeCmd struct {
	Name string `arg:"" help:"The pool's name."`
	format
}

func (c poolDescribeCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		p, err := client.Admin().Pool(ctx, c.Name)
		if err != nil {
			return err
		}
		workers, err := describeWorkers(ctx, client, c.Name)
		if err != nil {
			return err
		} else if c.JSON {
			return a.out.json(struct {
				poolView
				workersView
			}{viewPool(p), workers})
		}
		a.out.table([][]any{
			{"pool", p.Name}, {"shards", p.Shards}, {"block", p.Block}, {"partitions", orDash(p.Partitions)},
			{"max per worker", orDash(p.MaxPerWorker)}, {"rebalance delay", p.RebalanceDelay},
			{"workers", p.Workers}, {"held", p.Held}, {"recalling", p.Recalling},
			{"per worker", fmt.Sprintf("%d to %d", p.LeastPerWorker, p.MostPerWorker)}, {"grants so far", p.Grants},
			{"state", p.State}, {"on probation", p.OnProbation}, {"failing everywhere", p.Failing}, {"by count alone", p.ByCount},
			{"inbox", orDash(p.Backlog.Inbox)}, {"backlog", viewBacklog(p.Backlog)},
		})
		workers.print(a)
		return nil
	})
}
