package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/zone"
)

// zoneFlag is the one flag that both clients and nodes take.
const zoneFlag = "zone"

// zoneName is a zone as the command line gives it.
type zoneName string

func (z *zoneName) UnmarshalText(text []byte) error {
	name, err := zone.Parse(string(text))
	*z = zoneName(name)
	return err
}

// printZones lists each zone's nodes, and what its loss would stop, if any node has a zone.
func printZones(out *output, s driftproof.Status) {
	nodes, listed := map[string][]string{}, map[uint64]bool{}
	for _, m := range s.Members {
		nodes[m.Zone], listed[m.ID] = append(nodes[m.Zone], fmt.Sprint("server ", m.ID)), true
	}
	for _, set := range s.Sets {
		for _, n := range set.Nodes {
			if !listed[n.ID] {
				nodes[n.Zone], listed[n.ID] = append(nodes[n.Zone], fmt.Sprint("storage node ", n.ID)), true
			}
		}
	}
	for _, addr := range s.Gateways {
		nodes[s.DoorZones[addr]] = append(nodes[s.DoorZones[addr]], "gateway "+addr)
	}
	for _, name := range slices.Sorted(maps.Keys(nodes)) {
		if name != "" {
			out.printf("Zone %s: %s\n", name, strings.Join(nodes[name], ", "))
		} else if len(nodes) > 1 {
			out.printf("In no known zone: %s\n", strings.Join(nodes[name], ", "))
		}
	}
	safe := len(nodes) > 0 && len(s.Sets) > 0
	for _, set := range s.Sets {
		what := fmt.Sprint("set ", set.ID)
		if set.ID == 0 {
			what = "the servers"
		}
		if len(set.NeededZones) > 0 && set.State != driftproof.SetRemoved {
			out.printf("The loss of zone %s would stop %s.\n", strings.Join(set.NeededZones, " or "), what)
		}
		safe = safe && len(set.NeededZones) == 0 && !slices.ContainsFunc(set.Nodes, func(n driftproof.StorageNodeStatus) bool { return n.Zone == "" })
	}
	if safe {
		out.printf("No zone has half of the servers or of a set.\n")
	}
	if len(s.PreferredZones) > 0 {
		out.printf("The leader prefers zone %s.\n", strings.Join(s.PreferredZones, ", then "))
	}
}

// anyZoneFlag belongs to the commands that change the servers or a set.
type anyZoneFlag struct {
	AnyZone bool `help:"Make the change even if the loss of one zone could then stop more than before."`
}

func (f anyZoneFlag) admin(client *driftproof.Client) driftproof.Admin {
	if f.AnyZone {
		return client.Admin().AnyZone()
	}
	return client.Admin()
}

type leaderCmd struct {
	Prefer leaderPreferCmd `cmd:"" help:"List the zones in which the leader should be, best first."`
}

func (leaderCmd) Help() string {
	return `Appends are quickest in the leader's zone. The lead goes to the best zone that has a sound server, within a few seconds. It returns there after a failure or a 'member transfer', and waits longer each time that this is repeated.

Examples:

    driftproof leader prefer eu-west-1a eu-west-1b
    driftproof leader prefer --none`
}

type leaderPreferCmd struct {
	Zones []string `arg:"" optional:"" help:"The zones, best first."`
	None  bool     `help:"Prefer no zone."`
}

func (c leaderPreferCmd) Run(a *app) error {
	if c.None == (len(c.Zones) > 0) {
		return misuse(errors.New("give either the zones, best first, or --none; `driftproof status` shows the present ones"))
	}
	var given []string
	for _, list := range c.Zones {
		given = append(given, strings.Split(strings.TrimSuffix(list, ","), ",")...)
	}
	names, err := zone.ParseList(given)
	if err != nil {
		return misuse(err)
	}
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		err := client.Admin().PreferZones(ctx, names...)
		if err == nil && c.None {
			a.out.printf("The leader prefers no zone.\n")
		} else if err == nil {
			a.out.printf("The leader prefers zone %s.\n", strings.Join(names, ", then "))
		}
		return err
	})
}
