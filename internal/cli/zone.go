package cli

import (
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

// printZones lists each zone's nodes, if any node has a zone.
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
}
