package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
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
	Force  bool   `help:"Delete events that a consumer group or an inbox's pool has yet to read, which stops it."`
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
		if c.Force {
			admin = admin.Forced()
		} else { // the cluster checks too, but only from version 8 on
			readers, err := admin.UnreadBy(ctx, c.Shard, before)
			if err = readersUnknown(err); err != nil {
				return err
			} else if len(readers) > 0 {
				return fmt.Errorf("those events are still needed by %s: wait for that, or add --force. A group then stops until `driftproof group skip --trimmed`, "+
					"and a block until `driftproof pool seek`", strings.Join(readers, " and "))
			}
		}
		if s, err = admin.TrimWithMark(ctx, c.Shard, before, mark); err == nil {
			a.out.printf("%s now keeps %s.\n", c.Shard, kept(s))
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

An age limit keeps an inbox's events until its pools have handled them, and waits for the groups that you name. A size limit waits for nobody.

Examples:

    driftproof retention set scans/ --prefix --max-age 7d --wait-for billing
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
	Strict   bool     `help:"Let the rule delete an inbox's events that its pools have not handled, and a worker's latest snapshot."`
	WaitFor  []string `placeholder:"GROUP" sep:"none" help:"Let the age limit delete nothing that this consumer group has yet to read. May be repeated."`
	Force    bool     `help:"Set a limit though a reader that it does not wait for is further behind than that."`
}

func (c retentionSetCmd) Run(a *app) error {
	if c.MaxAge == 0 && c.MaxBytes == 0 {
		return &exitError{exitUsage, errors.New("give --max-age, --max-bytes or both")}
	}
	rule := driftproof.Retention{Name: c.Name, IsPrefix: c.Prefix, MaxAge: time.Duration(c.MaxAge), MaxBytes: uint64(c.MaxBytes), Strict: c.Strict, WaitFor: c.WaitFor}
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		return putRule(ctx, client.Admin(), rule, c.Force, "this rule could delete events that are still needed: wait, have the rule wait, or add --force")
	})
}

// putRule sets or removes a rule, unless that would pass a reader at once.
func putRule(ctx context.Context, admin driftproof.Admin, rule driftproof.Retention, force bool, harm string) error {
	var notes []string
	if !force {
		passed, later, err := admin.TryRetention(ctx, rule)
		if notes, err = later, readersUnknown(err); err != nil {
			return err
		} else if len(passed) > 0 {
			return fmt.Errorf("%s, so %s", strings.Join(passed, " and "), harm)
		}
	}
	err := admin.Forced().PutRetention(ctx, rule) // the server need not run the same trial again
	for i := 0; i < len(notes) && err == nil; i++ {
		notef("%s", notes[i])
	}
	return err
}

// readersUnknown returns the error of a question about readers.
func readersUnknown(err error) error {
	if err == nil || errors.Is(err, driftproof.ErrDenied) || errors.Is(err, driftproof.ErrNotFound) || errors.Is(err, driftproof.ErrInvalid) {
		return err
	}
	return fmt.Errorf("checking who has yet to read those events, which --force leaves out: %w", err)
}

type retentionRemoveCmd struct {
	ruleName
	Force bool `help:"Remove it though the wider rule that then applies would delete what a reader still needs."`
}

func (c retentionRemoveCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		rules, err := client.Admin().Retention(ctx)
		if err != nil {
			return err
		}
		// It is sent even if there is no such rule, since a command that sets one may still be on its way.
		if err := putRule(ctx, client.Admin(), driftproof.Retention{Name: c.Name, IsPrefix: c.Prefix}, c.Force,
			"the wider rule that then applies could delete events that are still needed: wait, lengthen this rule instead, or add --force"); err != nil {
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
	Name      string   `json:"name"`
	Prefix    bool     `json:"prefix"`
	MaxAgeMs  int64    `json:"max_age_ms,omitempty"`
	MaxBytes  uint64   `json:"max_bytes,omitempty"`
	Ambiguous bool     `json:"ambiguous,omitempty"`
	Strict    bool     `json:"strict,omitempty"`
	WaitFor   []string `json:"wait_for,omitempty"`
}

func (r ruleView) cells() []any {
	match := "exact"
	if r.Ambiguous {
		match = "ambiguous"
	} else if r.Prefix {
		match = "prefix"
	}
	var options []string
	if r.Strict {
		options = append(options, "--strict")
	}
	for _, group := range r.WaitFor {
		options = append(options, fmt.Sprintf("--wait-for %q", group))
	}
	return []any{fmt.Sprintf("%q", r.Name), match, orDash(age(r.MaxAgeMs) * age(time.Millisecond)), orDash(byteSize(r.MaxBytes)), orDash(strings.Join(options, " "))}
}

func (c retentionListCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		rules, err := client.Admin().Retention(ctx)
		if err != nil {
			return err
		}
		return list(a.out, c.format, "NAME MATCH MAX_AGE MAX_BYTES OPTIONS", rules, func(r driftproof.Retention) ruleView {
			return ruleView{r.Name, r.IsPrefix, r.MaxAge.Milliseconds(), r.MaxBytes, r.Ambiguous, r.Strict, r.WaitFor}
		})
	})
}
