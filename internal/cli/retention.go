package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/prefix"
)

type trimCmd struct {
	Shard  string `arg:"" help:"The shard's name."`
	Before uint64 `required:"" xor:"end" placeholder:"N" help:"Delete the events with lower numbers."`
	All    bool   `required:"" xor:"end" help:"Delete every event so far."`
	Mark   string `help:"With --before: the mark that 'read --json' gave with the event before N, or 'any' if you got N after the last recovery or restore."`
}

func (trimCmd) Help() string {
	return `This cannot be undone. Numbers, tokens and the cursor go on from where they were.

A recovery or a restore can give numbers to other events. So once a stream has grown after one, --before needs --mark.

Example:

    driftproof trim dock-4 --before 1000`
}

func (c trimCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		admin := client.Admin() // from before any recovery that the description waits for
		s, err := client.Describe(ctx, c.Shard)
		before, mark := driftproof.Seq(c.Before), c.Mark
		switch {
		case err != nil:
			return err
		case c.All:
			before, mark = s.Next, epoch.AnyMark
		case before > s.Next:
			return fmt.Errorf("--before %d is past the end of %q, which keeps %s; to delete all of it, use --all", before, c.Shard, kept(s))
		}
		if s, err = admin.TrimWithMark(ctx, c.Shard, before, mark); err == nil {
			a.out.printf("%s now keeps %s.\n", c.Shard, kept(s))
			noteGroupsOf(ctx, client, c.Shard)
		}
		return err
	})
}

type retentionCmd struct {
	List   retentionListCmd   `cmd:"" help:"List the rules."`
	Set    retentionSetCmd    `cmd:"" help:"Set a rule."`
	Remove retentionRemoveCmd `cmd:"" help:"Remove a rule."`
}

func (retentionCmd) Help() string {
	return `With no rule, everything is kept. A rule limits each stream that it matches, not their sum. An exact name wins, then the longest prefix. Age is counted in service time, so no jump of a clock deletes anything.

Examples:

    driftproof retention set scans/ --prefix --max-age 7d
    driftproof retention set debug-log --max-bytes 100MiB
    driftproof retention remove scans/ --prefix`
}

type ruleName struct {
	Name   string `arg:"" help:"A stream's name, or with --prefix a prefix of names."`
	Prefix bool   `help:"The name is a prefix: 'scans' matches 'scans/1', and only 'scans*' also 'scans-hr/1'. The empty one matches every stream."`
}

func (n ruleName) is(r driftproof.Retention) bool {
	return r.IsPrefix == n.Prefix && (r.Name == n.Name || n.Prefix && prefix.Parse(r.Name).Stem == prefix.Parse(n.Name).Stem)
}

type retentionSetCmd struct {
	ruleName
	MaxAge   age      `placeholder:"AGE" help:"Delete events older than this, such as 36h or 7d."`
	MaxBytes byteSize `placeholder:"SIZE" help:"Delete the oldest events past this size, such as 10GiB."`
	Force    bool     `help:"Set an age limit though a consumer group or an inbox's pool is further behind than that."`
}

func (c retentionSetCmd) Run(a *app) error {
	if c.MaxAge == 0 && c.MaxBytes == 0 {
		return &exitError{exitUsage, errors.New("give --max-age, --max-bytes or both")}
	}
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		admin := client.Admin()
		pools, err := admin.Pools(ctx)
		if err != nil {
			return err
		}
		rules, err := admin.Retention(ctx)
		if err != nil {
			return err
		}
		eases := slices.ContainsFunc(rules, func(r driftproof.Retention) bool {
			return c.is(r) && 0 < r.MaxAge && r.MaxAge <= time.Duration(c.MaxAge)
		})
		readers := c.readersAmong(pools)
		for _, r := range readers {
			if c.MaxAge > 0 && r.behind > time.Duration(c.MaxAge) && !eases && !c.Force {
				return fmt.Errorf("%s is %v behind, so this rule could delete events that it has not read: let it catch up, or add --force", r.name, r.behind.Round(time.Second))
			}
		}
		if err := admin.PutRetention(ctx, driftproof.Retention{Name: c.Name, IsPrefix: c.Prefix, MaxAge: time.Duration(c.MaxAge), MaxBytes: uint64(c.MaxBytes)}); err != nil {
			return err
		}
		for _, r := range readers {
			notef("%s reads these streams, and stops if it falls behind the limit", r.name)
		}
		return nil
	})
}

// reader is a consumer group, or a pool that reads an inbox.
type reader struct {
	name   string
	behind time.Duration
}

// readersAmong returns those that the rule could stop.
func (n ruleName) readersAmong(pools []driftproof.PoolInfo) (readers []reader) {
	matches := func(streams string) bool {
		return n.Prefix && prefix.Parse(n.Name).Overlaps(prefix.Parse(streams)) || prefix.Covers(prefix.Parse(streams), n.Name)
	}
	for _, p := range pools {
		switch {
		case p.State == driftproof.PoolRetired:
		case p.Group != nil && !p.SkipsTrimmed && matches(p.Group.Prefix):
			readers = append(readers, reader{fmt.Sprintf("the group %q", p.Name), p.Lag})
		case p.Backlog.Inbox != "" && matches(p.Backlog.Inbox+"/"):
			readers = append(readers, reader{fmt.Sprintf("the pool %q", p.Name), p.Backlog.Age})
		}
	}
	return readers
}

type retentionRemoveCmd struct{ ruleName }

func (c retentionRemoveCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		rules, err := client.Admin().Retention(ctx)
		if err != nil {
			return err
		}
		// It is sent even if there is no such rule, since a command that sets one may still be on its way.
		if err := client.Admin().PutRetention(ctx, driftproof.Retention{Name: c.Name, IsPrefix: c.Prefix}); err != nil {
			return err
		}
		// A slip here would leave in force a rule that goes on deleting.
		if !slices.ContainsFunc(rules, c.is) {
			return fmt.Errorf("there is no such rule for %q; `driftproof retention list` shows the rules, and which need --prefix", c.Name)
		}
		return nil
	})
}

type retentionListCmd struct{ format }

type ruleView struct {
	Name      string `json:"name"`
	Prefix    bool   `json:"prefix"`
	MaxAgeMs  int64  `json:"max_age_ms,omitempty"`
	MaxBytes  uint64 `json:"max_bytes,omitempty"`
	Ambiguous bool   `json:"ambiguous,omitempty"`
}

func (r ruleView) cells() []any {
	match := "exact"
	if r.Ambiguous {
		match = "ambiguous"
	} else if r.Prefix {
		match = "prefix"
	}
	return []any{fmt.Sprintf("%q", r.Name), match, orDash(age(r.MaxAgeMs) * age(time.Millisecond)), orDash(byteSize(r.MaxBytes))}
}

func (c retentionListCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		rules, err := client.Admin().Retention(ctx)
		if err != nil {
			return err
		}
		return list(a.out, c.format, "NAME MATCH MAX_AGE MAX_BYTES", rules, func(r driftproof.Retention) ruleView {
			return ruleView{r.Name, r.IsPrefix, r.MaxAge.Milliseconds(), r.MaxBytes, r.Ambiguous}
		})
	})
}
