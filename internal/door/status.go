package door

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/door/upstream"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	statusTimeout = 700 * time.Millisecond
	// A server says when it is behind, but one that has just woken may not know yet.
	laggingEntries = 10_000
)

// status asks every server how it sees itself, so it works with no leader too. Any key may ask, unless a server knows that it
// was revoked. Servers with no majority cannot know that, so it must then be an outage key.
func (d *Door) status(key *pb.Key, of *pb.Request) *pb.Response {
	asked, known := of.GetStatus(), d.upstream.View()
	members := known.Members
	req := &pb.Request{KeyId: of.GetKeyId(), KeyBinding: of.GetKeyBinding(), Body: &pb.Request_MemberStatus{MemberStatus: asked}}
	views := make([]*pb.ClusterStatus, len(members))
	errs := make([]error, len(members))
	var asking sync.WaitGroup
	for i, m := range members {
		if !known.Reaches(m.GetId()) {
			continue
		}
		timeout := statusTimeout
		if !asked.GetDoorsOnly() && (known.Leader == 0 || known.Leader == m.GetId()) {
			timeout += 2 * sets.ReportTimeout // the leader asks the storage nodes first, and may be at that already
		}
		asking.Go(func() {
			ctx, cancel := clock.WithTimeout(d.ctx, d.cfg.Clock, timeout)
			defer cancel()
			resp, err := d.await(ctx, func(reply upstream.Reply) { d.upstream.Queries.AddFor(m.GetId(), req, reply) })
			if views[i], errs[i] = resp.GetStatus(), err; views[i] != nil && known.HasLeft(m.GetId()) {
				views[i].Leader = 0 // its term says nothing in the present epoch
			}
		})
	}
	asking.Wait()
	for _, err := range errs {
		if pb.CodeOf(err) == pb.Code_CODE_UNAUTHENTICATED {
			return pb.Failure(err)
		}
	}
	if of.GetKeyId() != 0 && !slices.ContainsFunc(views, func(v *pb.ClusterStatus) bool { return v != nil }) {
		return pb.Failure(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the door %s reaches no server, and so cannot check the key", d.cfg.Addr))
	}
	var unreached []string
	if !asked.GetDoorsOnly() {
		unreached = d.askThroughOthers(of, members, views)
	}
	status := judge(members, views, d.upstream.DiskFull())
	if status.GetHealth() == "down" && key.GetId() != 0 {
		if asked.GetDoorsOnly() {
			status = onlyDoors(status)
		} else if _, err := d.keys.ask(d.ctx, [sha256.Size]byte(key.GetHash()), true); err != nil {
			return pb.Failure(err)
		}
	}
	unreached = slices.Concat(unreached, strandedGateways(status, views), unreadableSets(status, known.Links))
	if status.Reasons = append(status.Reasons, unreached...); len(unreached) > 0 && status.GetHealth() == "healthy" {
		status.Health = "degraded"
	}
	if status.Cluster = d.cfg.Cluster; asked.GetDoorsOnly() {
		status.Health, status.Reasons, status.Programs, status.Revocations = "", nil, nil, d.Revocations()
	}
	return &pb.Response{Body: &pb.Response_Status{Status: status}}
}

// onlyDoors returns no more than a Welcome tells any client that connects.
func onlyDoors(of *pb.ClusterStatus) *pb.ClusterStatus {
	doors := &pb.ClusterStatus{Gateways: of.GetGateways(), DoorZones: of.GetDoorZones(), ClusterVersion: of.GetClusterVersion()}
	for _, m := range of.GetMembers() {
		doors.Members = append(doors.Members, &pb.MemberStatus{Member: m.GetMember()})
	}
	return doors
}

// judge merges the members' views of themselves. A member that did not answer has a nil view.
func judge(members []*pb.Member, views []*pb.ClusterStatus, diskFull bool) *pb.ClusterStatus {
	members, views = leadersMembers(members, views)
	own := make([]*pb.MemberStatus, len(members))
	status := new(pb.ClusterStatus)
	var leader *pb.MemberStatus
	var furthest uint64
	for i, m := range members {
		own[i] = &pb.MemberStatus{Role: "unreachable", Problem: "does not answer at " + m.GetPeerAddr()}
		if len(views[i].GetMembers()) > 0 {
			own[i] = views[i].GetMembers()[0]
		}
		own[i].Member = m
		if views[i].GetLeader() == m.GetId() && views[i].GetTerm() > leader.GetTerm() {
			status, leader = views[i], own[i]
		}
		furthest = max(furthest, own[i].GetAppliedIndex())
	}
	if leader != nil {
		furthest = leader.GetAppliedIndex()
	}
	var slow []string
	for _, v := range views { // each names itself, and the leader also the other kinds of node
		slow = append(slow, v.GetSlow()...)
	}
	status.Slow = slow
	mergePrograms(status, views)
	fillIn(status, views)
	mergeZones(status, own, views)
	if status.Members, status.Health = own, "healthy"; len(status.GetReasons()) > 0 { // the leader's, about the sets
		status.Health = "degraded"
	}

	voters, behindLeader, writing := 0, 0, 0
	for i, m := range own {
		if views[i] != nil {
			m.Lag = furthest - min(m.GetAppliedIndex(), furthest)
		}
		if m.GetProblem() == "" && leader != nil && m.GetLag() > laggingEntries {
			m.Problem = fmt.Sprintf("is %d entries behind the leader", m.GetLag())
		}
		if m.GetProblem() == "" && leader != nil && views[i].GetLeader() != status.GetLeader() {
			m.Problem = "does not hear the leader"
		}
		if m.GetProblem() == "" { // its own state may be too old to show what it lacks
			m.Problem = problemInSets(status.GetSets(), m.GetMember().GetId())
		}
		if m.GetProblem() != "" {
			status.Health = "degraded"
			status.Reasons = append(status.Reasons, fmt.Sprintf("server %d: %s", m.GetMember().GetId(), m.GetProblem()))
		}
		if !m.GetMember().GetLearner() {
			voters++
			if leader != nil && views[i].GetLeader() == status.GetLeader() && m.GetRole() != "unsure" {
				// A server whose disk hangs still answers heartbeats, but helps to commit nothing.
				if behindLeader++; !sets.SaysHung(m.GetProblem()) && !sets.SaysHung(problemInSets(status.GetSets(), m.GetMember().GetId())) {
					writing++
				}
			}
		}
	}
	var down string
	switch {
	case leader == nil:
		down = fmt.Sprintf("there is no leader: electing one takes %d of the %d voting servers", voters/2+1, voters)
	case 2*behindLeader <= voters:
		down = fmt.Sprintf("only %d of the %d voting servers are with the leader", behindLeader, voters)
		if status.GetTotals() == pb.TotalsCurrent { // the others may have gone on under another
			status.Totals = pb.TotalsLastKnown
		}
	case 2*writing <= voters:
		down = fmt.Sprintf("only %d of the %d voting servers are with the leader and have a disk that answers", writing, voters)
	case leader.GetProblem() == sets.CommitsNothing, slices.ContainsFunc(status.GetReasons(), func(r string) bool { return strings.HasPrefix(r, sets.Inquires) }):
		down = "the leader can commit nothing"
	case diskFull:
		down = "appends are refused for lack of disk space: trim streams or add space"
	case slices.ContainsFunc(status.GetSets(), sets.Stopped):
		down = "some shards take no appends, because their storage set has stopped"
	default:
		return status
	}
	status.Health, status.Reasons = "down", append([]string{down}, status.GetReasons()...)
	return status
}

// mergeZones lets the servers that answer say where the others are.
func mergeZones(status *pb.ClusterStatus, members []*pb.MemberStatus, views []*pb.ClusterStatus) {
	zones := map[string]string{}
	for _, v := range views {
		maps.Copy(zones, v.GetDoorZones())
	}
	maps.Copy(zones, status.GetDoorZones())
	status.DoorZones = zones
	for i, m := range members {
		if views[i] == nil {
			m.Zone = zones[m.GetMember().GetDoorAddr()]
			for _, recorded := range inSets(status.GetSets(), m.GetMember().GetId()) {
				m.Zone = cmp.Or(m.GetZone(), recorded.GetZone())
			}
		}
	}
}

// leadersMembers returns the members that the leader lists after its own entry, and their views. The door's list came
// on another connection, and may be older: a server that it lacks was not asked, and must not pass for well.
// The door's list stands if no leader gives one. See journal/fresh-reports.md.
func leadersMembers(asked []*pb.Member, views []*pb.ClusterStatus) ([]*pb.Member, []*pb.ClusterStatus) {
	var leader *pb.ClusterStatus
	byID := map[uint64]*pb.ClusterStatus{}
	for i, m := range asked {
		if byID[m.GetId()] = views[i]; views[i].GetLeader() == m.GetId() && views[i].GetTerm() > leader.GetTerm() {
			leader = views[i]
		}
	}
	if len(leader.GetMembers()) < 2 {
		return asked, views
	}
	var members []*pb.Member
	var theirs []*pb.ClusterStatus
	for _, listed := range leader.GetMembers()[1:] {
		members, theirs = append(members, listed.GetMember()), append(theirs, byID[listed.GetMember().GetId()])
	}
	// The leader judged the sets before it listed the members, and left the servers in them to the door.
	for i, m := range asked {
		removed := !slices.ContainsFunc(members, func(kept *pb.Member) bool { return kept.GetId() == m.GetId() })
		if removed && len(inSets(leader.GetSets(), m.GetId())) > 0 {
			members, theirs = append(members, m), append(theirs, views[i])
		}
	}
	return members, theirs
}

// inSets returns a node's entry in each set that lists it.
func inSets(all []*pb.StorageSet, id uint64) (entries []*pb.StorageNodeStatus) {
	for _, set := range all {
		for _, n := range set.GetNodes() {
			if n.GetNode().GetId() == id {
				entries = append(entries, n)
			}
		}
	}
	return entries
}

// problemInSets returns the first problem that the leader has found with a node.
func problemInSets(all []*pb.StorageSet, id uint64) string {
	for _, n := range inSets(all, id) {
		if n.GetProblem() != "" {
			return n.GetProblem()
		}
	}
	return ""
}

// fillIn takes from the other servers what no leader could say. The status is the leader's view, or empty.
func fillIn(status *pb.ClusterStatus, views []*pb.ClusterStatus) {
	if status.GetTotals() == pb.TotalsCurrent {
		return
	}
	var best *pb.ClusterStatus
	applied := func(v *pb.ClusterStatus) uint64 { return v.GetMembers()[0].GetAppliedIndex() }
	for _, v := range views {
		if status.GetLeader() == 0 {
			status.Term = max(status.GetTerm(), v.GetTerm())
			status.Gateways = append(status.Gateways, v.GetGateways()...)
		}
		if len(v.GetMembers()) > 0 && v.GetTotals() != pb.TotalsUnknown && (best == nil || applied(v) > applied(best)) {
			best = v
		}
	}
	slices.Sort(status.Gateways)
	status.Gateways = slices.Compact(status.Gateways)
	status.Sessions, status.Shards, status.Events, status.ServiceTimeMs = best.GetSessions(), best.GetShards(), best.GetEvents(), best.GetServiceTimeMs()
	status.Sets, status.PreferredZones = best.GetSets(), best.GetPreferredZones()
	if status.Totals = pb.TotalsLastKnown; best == nil {
		status.Totals = pb.TotalsUnknown
	}
}
