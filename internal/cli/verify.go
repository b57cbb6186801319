package cli

import (
	"context"
	"errors"
	"time"

	"github.com/driftproof/driftproof"
)

type verifyCmd struct {
	format
	Since string `placeholder:"TIME" help:"Read the archive only from this time on: RFC 3339, or a duration ago such as 24h."`
	Until string `placeholder:"TIME" help:"Read the archive only up to this time."`
}

func (verifyCmd) Help() string {
	return `Every server reads its state, and every node all the history on its disk, as of one log position, while appends go on. That takes about a second for each two million events, whatever --timeout says. The nodes also read all of the archive, once between them. For a large one, check a day at a time with --since and --until. The exit code is 0 only if all nodes answered and agree.

A node that meets a damaged run repairs it from a peer, so verify again. If one node still differs from the rest, stop it, empty its data folder and start it.

Examples:

    driftproof verify
    driftproof verify --since 2030-01-30T00:00:00Z --until 2030-01-31T00:00:00Z`
}

type verifyView struct {
	Index        uint64   `json:"index"`
	Events       uint64   `json:"events"`
	Servers      []uint64 `json:"servers"`
	StorageNodes []uint64 `json:"storage_nodes"`
	Problems     []string `json:"problems"`
}

func (c verifyCmd) Run(a *app) error {
	now := a.clock.Wall()
	since, until := time.Time{}, now
	var failures [2]error
	if c.Since != "" {
		since, failures[0] = parseTime("--since", c.Since, now)
	}
	if c.Until != "" {
		until, failures[1] = parseTime("--until", c.Until, now)
	}
	if err := errors.Join(failures[:]...); err != nil {
		return err
	}
	return a.withClient(func(client *driftproof.Client) error {
		// This needs a quorum, and says within the timeout if there is none.
		if err := a.within(func(ctx context.Context) error {
			_, err := client.Admin().Retention(ctx)
			return err
		}); err != nil {
			return err
		}
		verify := client.Admin().Verify
		if c.Since != "" || c.Until != "" {
			verify = func(ctx context.Context) (driftproof.Verification, error) {
				return client.Admin().VerifyBetween(ctx, since, until)
			}
		}
		v, err := verify(a.ctx)
		switch {
		case err != nil:
			return a.explain(a.ctx, err)
		case c.JSON:
			err = a.out.json(verifyView{v.Index, v.Events, append([]uint64{}, v.Servers...), append([]uint64{}, v.StorageNodes...), append([]string{}, v.Problems...)})
		case len(v.Problems) == 0:
			a.out.printf("Servers %v agree on their state and on %d events, at log index %d.\n", v.Servers, v.Events, v.Index)
			if len(v.StorageNodes) > 0 {
				a.out.printf("Storage nodes %v agree with the others in their sets.\n", v.StorageNodes)
			}
		default:
			a.out.printf("At log index %d:\n", v.Index)
			for _, problem := range v.Problems {
				a.out.printf("  - %s\n", problem)
			}
		}
		if err == nil && len(v.Problems) > 0 {
			return &exitError{code: exitFailure}
		}
		return err
	})
}
