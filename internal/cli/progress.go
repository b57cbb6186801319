package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/driftproof/driftproof"
)

// These commands show which share or block is stuck. Those of seek.go free it.

type groupName struct {
	Group string `arg:"" help:"The group's name."`
}

// describe returns the group, or says that the name is a pool's.
func (g groupName) describe(ctx context.Context, client *driftproof.Client) (driftproof.PoolInfo, error) {
	info, err := client.Admin().Pool(ctx, g.Group)
	if errors.Is(err, driftproof.ErrNotFound) {
		err = fmt.Errorf("there is no consumer group %q: `driftproof group list` shows them", g.Group)
	} else if err == nil && info.Group == nil {
		err = fmt.Errorf("%q is a pool, and not a consumer group: see `driftproof pool`", g.Group)
	}
	return info, err
}

// shardsOf returns those of a pool's shards, blocks or shares whose names have a prefix.
func shardsOf(ctx context.Context, client *driftproof.Client, pool, prefix string) (shards []driftproof.ShardInfo, _ error) {
	for s, err := range client.Shards(ctx, prefix) {
		if err != nil {
			return nil, err
		} else if s.Pool == pool {
			shards = append(shards, s)
		}
	}
	return shards, nil
}

type shareView struct {
	Share  string           `json:"share"`
	Holder string           `json:"holder,omitempty"`
	Token  driftproof.Token `json:"token"`
	LagMs  int64            `json:"lag_ms"`
}

func (s shareView) cells() []any {
	return []any{s.Share, orDash(s.Holder), orDash(s.Token), time.Duration(s.LagMs) * time.Millisecond}
}

type groupDescribeCmd struct {
	groupName
	format
}

func (groupDescribeCmd) Help() string {
	return `A share's lag is the age of its saved position. An idle consumer saves every 3 s. A token that keeps rising means that the handler keeps failing.

Example:

    driftproof group describe billing`
}

func (c groupDescribeCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		info, err := c.describe(ctx, client)
		if err != nil {
			return err
		}
		shares, err := shardsOf(ctx, client, c.Group, c.Group+"/")
		if err != nil {
			return err
		}
		if info.SkipsTrimmed {
			notef("the group always goes on past trimmed events")
		}
		return list(a.out, c.format, "SHARE HOLDER TOKEN LAG", shares, func(s driftproof.ShardInfo) shareView {
			return shareView{s.Shard, s.Worker, s.Token, s.Lag.Milliseconds()}
		})
	})
}

type groupPeekCmd struct {
	groupName
	Share int `required:"" placeholder:"K" help:"The share's number."`
	format
}

func (groupPeekCmd) Help() string {
	return `Prints shard, number and payload, as feed does. A share that fails again and again comes to rest just before the event that it cannot handle. That can take four failures, so peek twice before you skip.

Example:

    driftproof group peek billing --share 3`
}

func (c groupPeekCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		next, err := client.Admin().Peek(ctx, c.Group, c.Share)
		if err != nil {
			return err
		} else if next == nil {
			notef("the share has caught up")
			return nil
		}
		printer := eventPrinter{out: a.out, format: c.format, labelled: true}
		return printer.print(*next)
	})
}

type blockView struct {
	Block        string           `json:"block"`
	Holder       string           `json:"holder,omitempty"`
	Token        driftproof.Token `json:"token"`
	CursorAgeMs  int64            `json:"cursor_age_ms"`
	Cursor       string           `json:"cursor,omitempty"`
	CursorBase64 []byte           `json:"cursor_base64,omitempty"`
	Backlog      backlogView      `json:"backlog,omitzero"`
}

func (b blockView) cells() []any {
	return []any{b.Block, orDash(b.Holder), orDash(b.Token), time.Duration(b.CursorAgeMs) * time.Millisecond, strconv.Quote(b.Cursor), b.Backlog}
}

type backlogView struct {
	Inbox   string `json:"inbox"`
	Events  uint64 `json:"events"`
	AgeMs   int64  `json:"age_ms"`
	Trimmed uint64 `json:"trimmed"`
}

func viewBacklog(b driftproof.Backlog) backlogView {
	return backlogView{b.Inbox, b.Events, b.Age.Milliseconds(), b.Trimmed}
}

func (b backlogView) String() string {
	text := counted(b.Events, "event")
	if b.Inbox == "" {
		return "-"
	} else if b.Events > 0 {
		text += fmt.Sprint(", for ", (time.Duration(b.AgeMs) * time.Millisecond).Round(time.Second))
	}
	if b.Trimmed > 0 {
		text += fmt.Sprintf("; stopped by %d more that were trimmed unread", b.Trimmed)
	}
	return text
}

type poolBlocksCmd struct {
	Pool string `arg:"" help:"The name of a pool with partitions."`
	format
}

func (poolBlocksCmd) Help() string {
	return `A cursor that is old means that the block's partition is idle, or that its worker is stuck. For a pool that reads an inbox, the backlog says which.

Example:

    driftproof pool blocks scans`
}

func (c poolBlocksCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		if info, err := client.Admin().Pool(ctx, c.Pool); err != nil {
			return err
		} else if info.Partitions == 0 {
			return fmt.Errorf("%q has no partitions; `driftproof shards %s/` lists its shards", c.Pool, c.Pool)
		}
		blocks, err := shardsOf(ctx, client, c.Pool, c.Pool+"/block/")
		if err != nil {
			return err
		}
		return list(a.out, c.format, "BLOCK HOLDER TOKEN AGE CURSOR BACKLOG", blocks, func(s driftproof.ShardInfo) blockView {
			return blockView{s.Shard, s.Worker, s.Token, s.CursorAge.Milliseconds(), string(s.Cursor), binaryOnly(s.Cursor), viewBacklog(s.Backlog)}
		})
	})
}
