package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/driftproof/driftproof"
)

type upgradeCmd struct {
	Finish upgradeFinishCmd `cmd:"" help:"Raise the cluster's version, once every node runs the new release."`
}

type upgradeFinishCmd struct{}

func (upgradeCmd) Help() string {
	return `Restart the nodes on the new release one at a time, and then run finish. Until then the nodes keep to the formats of the earlier release, and any of them can go back to it. Afterward none can. Finish raises the version to the highest that any node supports, and is refused unless every node answers and supports that. A node that is being replaced or removed need not answer. It can safely be run again.

Example:

    driftproof upgrade finish`
}

func (upgradeFinishCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		status, err := client.Admin().Status(ctx)
		if err != nil {
			return err
		}
		if len(status.Programs) == 0 {
			return errors.New("no server has said which release it runs: see `driftproof status`")
		}
		to := slices.MaxFunc(status.Programs, func(a, b driftproof.NodeProgram) int { return a.NewestVersion - b.NewestVersion }).NewestVersion
		if err := checkStrayGateways(status, to); err != nil {
			return err
		}
		if err := client.Admin().RaiseVersion(ctx, to); err != nil {
			return err
		}
		if to > status.ClusterVersion {
			a.out.printf("The cluster is now at version %d.\n", to)
		} else {
			a.out.printf("The cluster is already at version %d, and no node that answers supports a higher one.\n", to)
		}
		return nil
	})
}

// checkStrayGateways covers the gateways that only followers know. The leader checks all other nodes.
func checkStrayGateways(s driftproof.Status, to int) error {
	for _, p := range s.Programs {
		addr, isGateway := strings.CutPrefix(p.Node, "gateway ")
		if isGateway && to > s.ClusterVersion && p.NewestVersion < to && !slices.Contains(s.Gateways, addr) {
			return fmt.Errorf("the cluster stays at version %d, because not every node is known to support version %d: %s runs release %s",
				s.ClusterVersion, to, p.Node, p.Release)
		}
	}
	return nil
}

// printPrograms gives a line for each release, with the nodes that run it.
func printPrograms(out *output, s driftproof.Status) {
	if len(s.Programs) == 0 {
		return
	}
	var releases []string
	nodes, allNewer := map[string][]string{}, true
	for _, p := range s.Programs {
		release := fmt.Sprintf("Release %s, for versions up to %d", p.Release, p.NewestVersion)
		if nodes[release] == nil {
			releases = append(releases, release)
		}
		nodes[release], allNewer = append(nodes[release], p.Node), allNewer && p.NewestVersion > s.ClusterVersion
	}
	out.printf("Cluster version %d.", s.ClusterVersion)
	if allNewer && s.Health == driftproof.Healthy {
		out.printf(" Every node supports a higher one: run `driftproof upgrade finish`.")
	}
	out.printf("\n")
	for _, release := range releases {
		out.printf("  %s: %s\n", release, strings.Join(nodes[release], ", "))
	}
}

type programView struct {
	Node          string `json:"node"`
	Release       string `json:"release"`
	NewestVersion int    `json:"newest_version"`
}
