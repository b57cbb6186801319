package cli

import (
	"context"
	"slices"
	"time"

	"github.com/driftproof/driftproof"
)

type groupCmd struct {
	Create   groupCreateCmd   `cmd:"" help:"Create a consumer group."`
	Set      poolSetCmd       `cmd:"" help:"Change how a group's shares are assigned."`
	List     groupListCmd     `cmd:"" help:"List the consumer groups, with their lag."`
	Describe groupDescribeCmd `cmd:"" help:"Show each share's holder and lag."`
	Peek     groupPeekCmd     `cmd:"" help:"Show the first event after a share's saved position."`
	Skip     groupSkipCmd     `cmd:"" help:"Let a group go on without one event, or without trimmed events."`
	Seek     groupSeekCmd     `cmd:"" help:"Move a group or one of its shares to the start, to a time or to the present."`
	Resize   groupResizeCmd   `cmd:"" help:"Change the number of a group's shares."`
	Delete   groupDeleteCmd   `cmd:"" help:"Delete a consumer group."`
	poolStateCmds
}

func (groupCmd) Help() string {
	return `A consumer group splits a feed into shares. The cluster assigns them to the consumers that join it, and keeps each share's position.

Examples:

    driftproof group create billing --prefix scans/ --shares 8
    driftproof group list
    driftproof group describe billing`
}

type groupCreateCmd struct {
	Name    string `arg:"" help:"The group's name."`
	Prefix  string `placeholder:"PREFIX" help:"Only the streams under this prefix."`
	Shares  int    `required:"" placeholder:"N" help:"How many consumers can work at once."`
	FromNow bool   `help:"Begin with the events that follow, instead of the oldest."`
	// ByCount is off for the reason that driftproof.Pool gives.
	ByCount bool `help:"Give each consumer the same number of shares, whatever their load."`
}

func (c groupCreateCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		old, err := client.Admin().Pool(ctx, c.Name)
		if err := checkNewPool(c.Name, err); err != nil {
			return err
		}
		err = client.Admin().PutGroup(ctx, driftproof.Group{Name: c.Name, Prefix: c.Prefix, Shares: c.Shares, FromNow: c.FromNow,
			ByCount: c.ByCount || old.ByCount, MaxPerWorker: old.MaxPerWorker, RebalanceDelay: old.RebalanceDelay})
		if err == nil {
			a.out.printf("The group %[1]s has the shares %[1]s/0 to %[1]s/%[2]d.\n", c.Name, c.Shares-1)
		}
		return err
	})
}

type groupView struct {
	Name      string               `json:"name"`
	Prefix    string               `json:"prefix"`
	State     driftproof.PoolState `json:"state"`
	Shares    int                  `json:"shares"`
	Held      int                  `json:"held"`
	Consumers int                  `json:"consumers"`
	LagMs     int64                `json:"lag_ms"`
}

func (g groupView) cells() []any {
	return []any{g.Name, orDash(g.Prefix), g.State, g.Shares, g.Held, g.Consumers, time.Duration(g.LagMs) * time.Millisecond}
}

type groupListCmd struct{ format }

func (c groupListCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		pools, err := client.Admin().Pools(ctx)
		if err != nil {
			return err
		}
		groups := slices.DeleteFunc(pools, func(p driftproof.PoolInfo) bool { return p.Group == nil })
		return list(a.out, c.format, "GROUP PREFIX STATE SHARES HELD CONSUMERS LAG", groups, func(p driftproof.PoolInfo) groupView {
			return groupView{p.Name, p.Group.Prefix, p.State, p.Shards, p.Held, p.Workers, p.Lag.Milliseconds()}
		})
	})
}

// poolStateCmds serve pools and groups alike.
type poolStateCmds struct {
	Pause  poolPauseCmd  `cmd:"" help:"Recall everything, and assign no more. Its shards can then be acquired by name."`
	Resume poolResumeCmd `cmd:"" help:"Assign its shards again."`
	Retire poolRetireCmd `cmd:"" help:"Pause it, refuse workers, and leave it out of the metrics. Its streams are kept."`
}

type poolName struct {
	Name string `arg:"" help:"The name of the pool or group."`
}

type (
	poolPauseCmd  struct{ poolName }
	poolResumeCmd struct{ poolName }
	poolRetireCmd struct{ poolName }
)

func (c poolPauseCmd) Run(a *app) error {
	return c.set(a, driftproof.Admin.PausePool, driftproof.PoolPaused)
}

func (c poolResumeCmd) Run(a *app) error {
	return c.set(a, driftproof.Admin.ResumePool, driftproof.PoolActive)
}

func (c poolRetireCmd) Run(a *app) error {
	return c.set(a, driftproof.Admin.RetirePool, driftproof.PoolRetired)
}

func (c poolName) set(a *app, change func(driftproof.Admin, context.Context, string) error, to driftproof.PoolState) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		err := change(client.Admin(), ctx, c.Name)
		if err == nil {
			a.out.printf("%s is %s.\n", c.Name, to)
		}
		return err
	})
}
