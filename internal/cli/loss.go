package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof"
)

type acceptLossCmd struct {
	AcceptRisk bool     `help:"Go ahead. Without this, it only lists what would be given up."`
	Gone       []uint64 `placeholder:"ID" help:"Former nodes whose files are gone for good, so that they need not answer. 0 stands for those that the cluster has no record of."`
	Listing    uint64   `placeholder:"N" help:"The number that the dry run printed, so that nothing is given up which only somebody else with your key has seen."`
}

func (acceptLossCmd) Help() string {
	return `Use it only if most of a set's disks are lost for good, and the status says that a bundle or a run is missing. Every node must be running, if need be on an empty folder, unless ` + "`set replace`" + ` is replacing it.

Lost events leave a gap, which readers are told of as if it had been trimmed. A stream that has no readable event before them is trimmed through them instead. It never deletes an event that can be read: where it can leave no gap, it is refused, and says what to do. Run it first without --accept-risk: the leader gives up only what it has listed. It reads all history, in the archive too, and has no timeout. It saves the events that it finds in other objects there, on former nodes, or in the runs that a recovery has set aside.

Example:

    driftproof set accept-loss
    driftproof set accept-loss --accept-risk --listing 17`
}

func (c acceptLossCmd) Run(a *app) error {
	act := driftproof.Admin.FindLoss
	if c.AcceptRisk {
		act = func(admin driftproof.Admin, ctx context.Context) (driftproof.Loss, error) {
			return admin.AcceptListedLoss(ctx, c.Listing, c.Gone...)
		}
	}
	return a.withClient(func(client *driftproof.Client) error {
		loss, err := act(client.Admin(), a.ctx)
		flags := "--accept-risk"
		if loss.Listing != 0 {
			flags += fmt.Sprint(" --listing ", loss.Listing)
		}
		if err != nil {
			return err
		} else if loss.Streams == 0 {
			a.out.printf("No stream lacks an event that it should hold.\n")
			if loss.Missing > 0 && !c.AcceptRisk {
				a.out.printf("Runs and bundles that are missing or damaged: %d. Reads may wait until you give them up with %s.\n", loss.Missing, flags)
			}
			return nil
		}
		rows := [][]any{{"SHARD", "WHOLE_FROM", "DELETES"}}
		for i, m := range loss.Lost {
			deletes := "nothing, and leaves a gap"
			if i < len(loss.Trimmed) {
				deletes = fmt.Sprint("every event before ", loss.Trimmed[i].Before)
			}
			rows = append(rows, []any{m.Shard, m.Before, deletes})
		}
		a.out.table(rows)
		for _, node := range loss.Absent {
			a.out.printf("Node %d does not answer, and may have the last copy of these events. If it can be started, it puts them back.\n", node)
		}
		for _, node := range loss.Former {
			switch {
			case slices.Contains(c.Gone, node):
			case node == 0:
				a.out.printf("Former nodes that the cluster has no record of, as from before version 6, may have these events. Bring their files back as the runbook says, or if those are gone for good, add --gone 0.\n")
			default:
				a.out.printf("The former node %d does not answer, and may have these events. Start it, or if its files are gone for good, add --gone %[1]d.\n", node)
			}
		}
		a.out.printf("Streams that are trimmed from their start: %d.\n", loss.TrimmedStreams)
		outcome := "Nothing was changed. To give those events up, add " + flags + "."
		if c.AcceptRisk {
			outcome = "They have been trimmed, or have a marked gap."
		}
		a.out.printf("Streams that have lost events: %d. %s\n", loss.Streams, outcome)
		return nil
	})
}
