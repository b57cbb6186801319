package cli

import (
	"context"
	"fmt"
	"iter"
	"strconv"
	"time"

	"github.com/driftproof/driftproof"
)

type shardView struct {
	Shard        string           `json:"shard"`
	Pool         string           `json:"pool,omitempty"`
	Held         bool             `json:"held"`
	Holder       string           `json:"holder,omitempty"`
	Token        driftproof.Token `json:"token"`
	ExpiresInMs  int64            `json:"expires_in_ms,omitempty"`
	Waiters      int              `json:"waiters"`
	First        driftproof.Seq   `json:"first"`
	Tail         driftproof.Seq   `json:"tail"`
	Next         driftproof.Seq   `json:"next"`
	Cursor       string           `json:"cursor,omitempty"`
	CursorBase64 []byte           `json:"cursor_base64,omitempty"`
	LagMs        int64            `json:"lag_ms,omitempty"`
	CursorAgeMs  int64            `json:"cursor_age_ms,omitempty"`
}

func viewShard(s driftproof.ShardInfo) shardView {
	return shardView{
		Shard: s.Shard, Pool: s.Pool, Held: s.Held, Holder: s.Worker, Token: s.Token, ExpiresInMs: s.ExpiresIn.Milliseconds(), Waiters: s.Waiters,
		First: s.First, Tail: s.Next - 1, Next: s.Next, Cursor: string(s.Cursor), CursorBase64: binaryOnly(s.Cursor),
		LagMs: s.Lag.Milliseconds(), CursorAgeMs: s.CursorAge.Milliseconds(),
	}
}

func (s shardView) cells() []any {
	return []any{s.Shard, orDash(s.Holder), orDash(s.Token), orDash(s.Tail), s.Next - s.First}
}

type describeCmd struct {
	Shard string `arg:"" help:"The shard's name."`
	format
}

func (describeCmd) Help() string {
	return `The tail is the number of the last event. A name that was never acquired is free and empty.

Example:

    driftproof describe dock-4`
}

func (c describeCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		info, err := client.Describe(ctx, c.Shard)
		if err != nil {
			return err
		}
		s := viewShard(info)
		if c.JSON {
			return a.out.json(s)
		}
		holder, cursor := "-", "-"
		if s.Held {
			holder = fmt.Sprintf("%s, for %v more unless it renews", s.Holder, info.ExpiresIn.Round(100*time.Millisecond))
		}
		if s.Cursor != "" {
			cursor = strconv.Quote(s.Cursor)
		}
		a.out.table([][]any{
			{"shard", s.Shard}, {"pool", orDash(s.Pool)}, {"holder", holder}, {"token", orDash(s.Token)}, {"waiters", s.Waiters},
			{"cursor", cursor}, {"tail", orDash(s.Tail)}, {"kept", kept(info)},
		})
		return nil
	})
}

func kept(s driftproof.ShardInfo) string {
	if s.First == s.Next {
		return fmt.Sprintf("no events; the next is number %d", s.Next)
	}
	return fmt.Sprintf("events %d to %d", s.First, s.Next-1)
}

type watchCmd struct {
	Shard string `arg:"" help:"The shard's name."`
	format
}

func (watchCmd) Help() string {
	return `Prints the holder now, and again after each grant or release. Changes in quick succession may show as one.

Example:

    driftproof watch scans/17`
}

func (c watchCmd) Run(a *app) error {
	return a.withClient(func(client *driftproof.Client) error {
		return each(a, true, func(ctx context.Context) iter.Seq2[driftproof.ShardInfo, error] {
			return client.WatchOwner(ctx, c.Shard)
		}, func(s driftproof.ShardInfo) error {
			switch {
			case c.JSON:
				return a.out.json(viewShard(s))
			case s.Held:
				a.out.printf("held by %s under token %d\n", s.Worker, s.Token)
			default:
				a.out.printf("free\n")
			}
			return a.out.Flush()
		})
	})
}

type shardsCmd struct {
	Prefix string `arg:"" optional:"" help:"Only the shards under this prefix."`
	format
}

func (shardsCmd) Help() string {
	return `Lists shards in the order of their creation.

Example:

    driftproof shards scans/ --json`
}

// tableRows is how many rows are aligned together, so that millions need not be held in memory.
const tableRows = 10_000

func (c shardsCmd) Run(a *app) error {
	rows := [][]any{{"SHARD", "HOLDER", "TOKEN", "TAIL", "KEPT"}}
	err := a.withClient(func(client *driftproof.Client) error {
		return each(a, false, func(ctx context.Context) iter.Seq2[driftproof.ShardInfo, error] {
			return client.Shards(ctx, c.Prefix)
		}, func(s driftproof.ShardInfo) error {
			if c.JSON {
				return a.out.json(viewShard(s))
			}
			if rows = append(rows, viewShard(s).cells()); len(rows) == tableRows {
				a.out.table(rows)
				rows = rows[:0]
			}
			return nil
		})
	})
	if err == nil && !c.JSON {
		a.out.table(rows)
	}
	return err
}

type revokeCmd struct {
	Shard string `arg:"" help:"The shard's name."`
	Token uint64 `placeholder:"N" help:"End the lease only if it has this token."`
}

func (revokeCmd) Help() string {
	return `The holder's writes stop at once. The next grant waits until the old lease would have run out, since the holder may not have heard.

Example:

    driftproof revoke dock-4`
}

func (c revokeCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		s, err := client.Describe(ctx, c.Shard)
		switch {
		case err != nil:
			return err
		case !s.Held:
			return fmt.Errorf("nobody holds %q, so there is nothing to revoke", c.Shard)
		case c.Token != 0 && driftproof.Token(c.Token) != s.Token:
			return fmt.Errorf("%q is held under token %d, not %d; nothing was revoked", c.Shard, s.Token, c.Token)
		}
		if err = client.Admin().Revoke(ctx, c.Shard, s.Token); err == nil {
			a.out.printf("Revoked token %d of %s, which %s held.\n", s.Token, c.Shard, s.Worker)
		}
		return err
	})
}
