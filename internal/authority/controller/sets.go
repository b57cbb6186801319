package controller

import (
	"context"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/monitor"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// ChangeSets checks an operator's request about the sets, commits it, and describes the set that it concerns.
func (c *Controller) ChangeSets(ctx context.Context, req *pb.Request) (*pb.StorageSet, error) {
	s := c.server.Raft()
	views, err := c.viewSets(s)
	if err != nil {
		return nil, err
	}
	command, fresh, err := sets.Plan(views, req.GetChangeSets())
	if err != nil {
		return nil, err
	}
	reports := c.LatestReports(views)
	if err := c.checkChange(ctx, views, command, fresh, reports); err != nil {
		return nil, err
	}
	if err := c.checkSetZones(views, command, reports); err != nil && !req.GetChangeSets().GetAnyZone() {
		return nil, err
	}
	entry := &pb.Request{KeyId: req.GetKeyId(), Stamp: req.GetStamp(), StampedByDoor: req.GetStampedByDoor(), Body: &pb.Request_ChangeSet{ChangeSet: command}}
	if err := c.server.Submit(ctx, s, entry); err != nil {
		if ctx.Err() != nil {
			err = c.unavailable("cannot commit to the log: see `driftproof status`")
		}
		return nil, err
	}
	if views, err = c.viewSets(s); err != nil {
		return nil, err
	}
	return sets.Describe(views)[command.GetSet()], nil
}

// checkChange refuses to have a set copied to nodes that it would fill, which would stop their appends. It adds the fresh nodes' reports.
func (c *Controller) checkChange(ctx context.Context, views []sets.View, command *pb.SetRequest, fresh []*pb.SetMember, reports map[uint64]sets.Report) error {
	var size uint64
	var removing bool
	copied := []uint32{command.GetSet()}
	if set := int(command.GetSet()); set < len(views) && !views[set].OnServers && !views[set].Removed() {
		size = sizeOf(views[set], reports)
		for _, guest := range views[set].Guests(views) {
			size, copied = size+sizeOf(guest, reports), append(copied, uint32(guest.ID))
		}
		removing = command.GetAction() == pb.SetRequest_ACTION_REMOVE && views[set].Drained && int(command.GetInto()) < len(views)
	}
	for _, node := range fresh {
		if err := c.checkNewNode(ctx, node, copied, size, reports); err != nil {
			return err
		}
	}
	if !removing {
		return nil
	}
	kind := "storage node"
	if command.GetInto() == 0 {
		kind = "server"
	}
	for _, m := range sets.Target(views[command.GetInto()]) {
		if reports[m.GetId()].NodeReport != nil && roomOf(m.GetId(), views, reports) < monitor.Reserve+size {
			return pb.Errorf(pb.Code_CODE_REFUSED, "nothing was changed, because %s %d %s, counting the sets that it is still copying: add space, trim the set's streams, or remove it into another set", kind, m.GetId(), lacksRoom(size))
		}
	}
	return nil
}

func lacksRoom(size uint64) string {
	return fmt.Sprintf("has no room for the set's %d MiB of events beside its reserve of %d MiB", size>>20, monitor.Reserve>>20)
}

// checkNewNode refuses a node that could not serve. A set of such nodes would stop its share of all appends.
func (c *Controller) checkNewNode(ctx context.Context, node *pb.SetMember, copied []uint32, size uint64, reports map[uint64]sets.Report) error {
	if slices.ContainsFunc(c.server.Members(), func(m *pb.Member) bool { return m.GetId() == node.GetId() }) || node.GetId() == 0 {
		return pb.Errorf(pb.Code_CODE_INVALID, "a storage node needs an id above 0 that no server has, and %d is not that", node.GetId())
	}
	report, err := c.askNewNode(ctx, node)
	reports[node.GetId()] = sets.Report{NodeReport: report}
	var trouble string
	switch {
	case ctx.Err() != nil:
		return c.unavailable("ran out of time while it checked the new storage nodes")
	case err != nil:
		trouble = fmt.Sprintf("does not answer at %s (%v): start it with `driftproof storage` first", node.GetPeerAddr(), err)
	case slices.ContainsFunc(report.GetSets(), func(s *pb.SetReport) bool { return !slices.Contains(copied, s.GetSet()) }):
		trouble = "still has the files of another set: start it on an empty folder"
	case monitor.Unclaimed(report) < monitor.Reserve+size:
		trouble = lacksRoom(size)
	default:
		return nil
	}
	return pb.Errorf(pb.Code_CODE_REFUSED, "nothing was changed, because storage node %d %s", node.GetId(), trouble)
}

// askNewNode gets the report of a node that no set lists.
func (c *Controller) askNewNode(ctx context.Context, node *pb.SetMember) (*pb.NodeReport, error) {
	asking, cancel := clock.WithTimeout(ctx, c.cfg.Clock, 2*reportTimeout)
	defer cancel()
	remote := storage.Dial(c.cfg.Net, c.cfg.Clock, node)
	defer remote.Close()
	return remote.Report(asking)
}

// CheckNewServer refuses a server the id of a storage node.
func (c *Controller) CheckNewServer(id uint64) error {
	views, err := c.viewSets(c.server.Raft())
	if v := sets.Listing(views, id); v != nil && v.ID != 0 {
		return pb.Errorf(pb.Code_CODE_INVALID, "the id %d belongs to a storage node of set %d: give the server its own with `driftproof enroll`", id, v.ID)
	}
	return err
}
