package controller

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/zone"
)

// Each node is told its own zone, and reports it. The leader commits those, so that it is still known where a node is once
// its zone has gone dark. See journal/placement.md.

// Placement says where each server and storage node is, and where the leader should be.
type Placement struct {
	Zones     map[uint64]string
	Preferred []string
}

// Placement returns what this server's state says, which is nothing if it has none.
func (c *Controller) Placement() Placement {
	var recorded *pb.Placement
	_, _ = c.server.ViewAs(c.server.Raft(), func(m *state.Machine) error {
		recorded = m.Placement()
		return nil
	})
	p := Placement{map[uint64]string{}, recorded.GetPreferred()}
	for _, n := range recorded.GetNodes() {
		p.Zones[n.GetId()] = n.GetZone()
	}
	return p
}

// updated has only the nodes that some set lists, and goes by the word of those that answer.
func (p Placement) updated(views []sets.View, reports map[uint64]sets.Report) Placement {
	zones := map[uint64]string{}
	for _, v := range views {
		for _, m := range sets.Nodes(v) {
			name := p.Zones[m.GetId()]
			if report := reports[m.GetId()]; report.NodeReport != nil {
				name = report.GetZone()
			}
			if name != "" {
				zones[m.GetId()] = name
			}
		}
	}
	return Placement{zones, p.Preferred}
}

func (p Placement) zonesOf(nodes []*pb.SetMember) (names []string) {
	for _, m := range nodes {
		names = append(names, p.Zones[m.GetId()])
	}
	return names
}

// describe adds the zones to what is known of the sets. While members change, both the old and the new need a majority.
func (p Placement) describe(h *Health, views []sets.View) {
	h.Preferred, h.Zones = p.Preferred, len(slices.Compact(slices.Sorted(maps.Values(p.Zones))))
	for i := 0; i < len(views) && h.Zones > 0; i++ {
		for _, n := range h.Sets[i].GetNodes() {
			n.Zone = p.Zones[n.GetNode().GetId()]
		}
		needed := append(zone.Needed(p.zonesOf(views[i].GetMembers())), zone.Needed(p.zonesOf(sets.Target(views[i])))...)
		h.Sets[i].NeededZones = slices.Compact(slices.Sorted(slices.Values(needed)))
	}
}

// recordZones runs on every server, once in each UpkeepPause.
func (c *Controller) recordZones() {
	s := c.server.Raft()
	if !s.Leading {
		return
	}
	views, err := c.viewSets(s)
	recorded := c.Placement()
	now := recorded.updated(views, c.LatestReports(views)).Zones
	if err != nil || maps.Equal(now, recorded.Zones) {
		return
	}
	record := new(pb.Placement)
	for _, id := range slices.Sorted(maps.Keys(now)) {
		record.Nodes = append(record.Nodes, &pb.Placement_Node{Id: id, Zone: now[id]})
	}
	_ = c.server.Submit(s.Ctx, s, &pb.Request{Body: &pb.Request_NodeZones{NodeZones: record}}) // or else the next round does
}

// checkSetZones refuses a new set or node if the loss of a zone would then stop more. reports has the new nodes' too.
func (c *Controller) checkSetZones(views []sets.View, command *pb.SetRequest, reports map[uint64]sets.Report) error {
	p := c.Placement().updated(append(slices.Clone(views), sets.View{SetState: &pb.SetState{Members: command.GetMembers()}}), reports)
	var before []*pb.SetMember
	if set := int(command.GetSet()); set < len(views) {
		before = sets.Target(views[set])
	}
	return c.refuseZones("the set", zone.WorseForSet(p.zonesOf(sets.Target(views[0])), p.zonesOf(before), p.zonesOf(command.GetMembers())))
}

// CheckServerZones does the same for a change of the servers. One that does not answer may always be removed, since that helps the rest.
// A new one that is not yet running has no known zone.
func (c *Controller) CheckServerZones(ctx context.Context, req *pb.MemberRequest) error {
	id, leaving := req.GetMember().GetId(), req.GetReplaces()
	views, err := c.viewSets(c.server.Raft())
	if err != nil || req.GetAnyZone() {
		return err
	}
	reports, members := c.LatestReports(views), c.server.Members()
	p := c.Placement().updated(views, reports)
	if req.GetAction() == pb.MemberRequest_ACTION_REMOVE {
		if report, asked := reports[id]; asked && report.NodeReport == nil {
			return nil
		}
		leaving, members = id, slices.DeleteFunc(slices.Clone(members), (*pb.Member).GetLearner) // a learner may never come to vote
	}
	var before, after []string
	for _, m := range members {
		if before = append(before, p.Zones[m.GetId()]); m.GetId() != leaving {
			after = append(after, p.Zones[m.GetId()])
		}
	}
	if leaving != id && len(p.Zones) > 0 && !slices.ContainsFunc(members, func(m *pb.Member) bool { return m.GetId() == id }) {
		report, _ := c.askNewNode(ctx, &pb.SetMember{Id: id, PeerAddr: req.GetMember().GetPeerAddr()})
		after = append(after, report.GetZone())
	}
	var neededBySets []string
	for _, v := range views {
		if !v.OnServers && v.Holder == v.ID {
			neededBySets = append(neededBySets, zone.Needed(p.zonesOf(sets.Target(v)))...)
		}
	}
	return c.refuseZones("the servers", zone.WorseForServers(before, after, neededBySets))
}

func (c *Controller) refuseZones(what string, needed []string) error {
	if len(needed) == 0 {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_REFUSED, "nothing was changed, because the loss of zone %s would then stop %s: choose a node in another zone, or add --any-zone",
		strings.Join(needed, " or "), what)
}
