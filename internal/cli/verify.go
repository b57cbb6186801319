package cli

import (
	"context"

	"github.com/driftproof/driftproof"
)

type verifyCmd struct{ format }

func (verifyCmd) Help() string {
	return `Every server reads its state, and every node all the history on its disk, as of one log position, while appends go on. That takes about a second for each two million events, whatever --timeout says. The nodes also read all of the archive, once between them. The exit code is 0 only if all nodes answered and agree.

A node that meets a damaged run repairs it from a peer, so verify again. If one node still differs from the rest, stop it, empty its data folder and start it.

Example:

    driftproof verify`
}

type verifyView struct {
	Index        uint64   `json:"index"`
	Events       uint64   `json:"events"`
	Servers      []uint64 `json:"servers"`
	StorageNodes []uint64 `json:"storage_nodes"`
	Problems     []string `json:"problems"`
}

func (c verifyCmd) Run(a *app) error {
	return a.withClient(func(client *driftproof.Client) error {
		// This needs a quorum, and says within the timeout if there is none.
		if err := a.within(func(ctx context.Context) error {
			_, err := client.Admin().Retention(ctx)
			return err
		}); err != nil {
			return err
		}
		v, err := client.Admin().Verify(a.ctx)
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
