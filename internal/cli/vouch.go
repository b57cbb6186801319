package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// leaseFlag is for the commands after which workers may still believe in leases that the log does not have.
type leaseFlag struct {
	LongestLease *time.Duration `env:"DRIFTPROOF_LONGEST_LEASE" placeholder:"DURATION" help:"The longest lease that a worker may still believe in, or 0s if all workers are stopped. No session opens until it has run out. The default is an hour, which no lease exceeds. In a recovery in which every server still has its witness, it is the longest that is known."`
}

func (f leaseFlag) check() error {
	if f.LongestLease == nil {
		return nil
	}
	return wire.CheckLongestLease(*f.LongestLease)
}

type memberVouchCmd struct {
	memberID
	AcceptRisk bool     `help:"Go ahead."`
	KeepKeys   []string `placeholder:"ID" help:"The keys that stay valid besides yours, or 'all'. The others are revoked for good."`
	Retention  string   `placeholder:"keep|drop" help:"What becomes of the retention rules. The default is to drop them, which deletes nothing."`
	Above      uint64   `placeholder:"TOKEN" help:"The highest token that your workers or databases have seen, or 1 if nothing outside Driftproof keeps tokens. It is required unless every server answers and still has its witness."`
	leaseFlag
}

const membersTimeout = 3 * time.Second

const vouchRisk = `A server is unsure after its machine restarts, since its disk may be older than what it once acknowledged. It becomes sure by itself when enough of the others are back, so bring them back if you can.

A vouch lets the cluster go on from the freshest log that is left. If that is old, confirmed events may be lost, and their numbers used again. Once enough servers can elect a leader, the cluster begins a new epoch, even if nothing was lost:

  - Every lease ends, and no session opens until the longest has run out. That may take an hour, unless you give --longest-lease. Pools then rejoin by themselves.
  - Every key but yours is revoked, as it may have been in the lost part. To keep your workers' keys, give --keep-keys.
  - The retention rules are removed for the same reason, unless you give --retention keep.
  - New tokens are above --above. If a server is down or has rebooted, nothing else proves how high the lost ones were.`

func (memberVouchCmd) Help() string {
	return vouchRisk + `

Example, which does nothing until you have set its variables:

    driftproof member vouch 2 --accept-risk --above "$HIGHEST_TOKEN" --keep-keys "$VALID_KEYS" --longest-lease "$LONGEST_LEASE"`
}

func (c memberVouchCmd) options() (driftproof.VouchOptions, error) {
	o := driftproof.VouchOptions{KeepAllKeys: slices.Equal(c.KeepKeys, []string{allKeys}), KeepRetention: c.Retention == keepRules,
		LongestLease: c.LongestLease, Above: driftproof.Token(c.Above)}
	for _, text := range c.KeepKeys {
		if id, err := strconv.ParseUint(text, 10, 64); err == nil {
			o.KeepKeys = append(o.KeepKeys, id)
		} else if !o.KeepAllKeys {
			return o, fmt.Errorf("--keep-keys takes %q or the ids of keys, not %q", allKeys, text)
		}
	}
	if err := checkRetention(c.Retention); err != nil {
		return o, err
	}
	return o, c.check()
}

func (c memberVouchCmd) Run(a *app) error {
	options, err := c.options()
	if err != nil {
		return &exitError{exitUsage, err}
	} else if !c.AcceptRisk {
		return fmt.Errorf("nothing was done.\n\n%s\n\nTo vouch for server %d, add --accept-risk", vouchRisk, c.ID)
	}
	if err := a.call(func(ctx context.Context, client *driftproof.Client) error {
		// With no majority, most keys are not shown the members. The vouch's own refusal then says more.
		looking, cancel := clock.WithTimeout(ctx, a.clock, min(a.connection.Timeout/2, membersTimeout))
		defer cancel()
		if _, err := findMember(looking, client, c.ID); errors.Is(err, driftproof.ErrNotFound) {
			return err
		}
		return client.Admin().VouchWith(ctx, c.ID, options)
	}); err != nil {
		return err
	}
	a.out.printf("Server %d now trusts its disk.\n", c.ID)
	notef("if the cluster had no leader, its next one begins a new epoch, and `driftproof status` says what that still waits for")
	if c.LongestLease == nil {
		notef("without --longest-lease, a recovery opens no session for about an hour if any server is down or has rebooted. " +
			"Once there is a leader, shorten that with `driftproof reopen --longest-lease DURATION`")
	}
	return nil
}

type reopenCmd struct {
	LongestLease time.Duration `required:"" placeholder:"DURATION" help:"The longest lease that a worker may still believe in, or 0s if all workers are stopped."`
}

func (reopenCmd) Help() string {
	return `After a vouch or a restore, the cluster opens no session until the longest lease that a worker may have has run out. This puts another length in that one's place, counted from when the wait began. If it is too short, two workers may both hold a shard, though only one can append.

Example:

    driftproof reopen --longest-lease "$LONGEST_LEASE"`
}

func (c reopenCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		err := client.Admin().Reopen(ctx, c.LongestLease)
		if err == nil {
			a.out.printf("Sessions open once a lease of %v has run out.\n", c.LongestLease)
		}
		return err
	})
}
