package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// The leader alone decides where the archive is: it attaches the first place, commits each move, and empties the places that were left.
// See journal/archive-address.md.

const (
	// After a try that has failed, the leader waits twice as long as the last time, within these bounds.
	firstArchivePause, longestArchivePause = 250 * time.Millisecond, 8 * time.Second
	maxArchiveAddress                      = 2048
)

// archiveKeeper is the leader's part in that.
type archiveKeeper struct {
	// claiming is held from the choice of a place until its commit.
	claiming chan struct{}
	claimer  archiver.Claimer
	// objectsLeft is how far the move has come.
	objectsLeft atomic.Int64
	// forgetting is guarded by claiming.
	forgetting *longCheck
}

// archiveView is what the state has of the archive.
type archiveView struct {
	places  *pb.ArchivePlaces
	sets    []sets.View
	runs    []*pb.ArchivedRun
	reports map[uint64]sets.Report
}

func (c *Controller) viewArchive(s *RaftView) (v archiveView, err error) {
	if !s.Leading {
		return v, c.unavailable("does not lead")
	}
	_, err = c.server.ViewAs(s, func(m *state.Machine) error {
		if v.places, v.sets = m.ArchivePlaces(), m.Sets(); v.places == nil {
			v.runs = m.Archived()
		}
		return nil
	})
	v.reports = c.LatestReports(v.sets)
	return v, err
}

// startArchiveKeeper starts three jobs, since a slow archive must hold up none of the others.
func (c *Controller) startArchiveKeeper() {
	c.keeper.claiming, c.keeper.claimer.Places = make(chan struct{}, 1), c.cfg.Archive
	for _, job := range []func(*RaftView, archiveView) error{c.rollPlacesForward, c.followSettings, c.emptyLeftPlaces} {
		c.tasks.Go(func() {
			for pause := firstArchivePause; c.ctx.Err() == nil; {
				s, pulse := c.server.Raft(), c.pulse.Wait()
				v, err := c.viewArchive(s)
				if err != nil {
					c.cfg.Archive.Note(nil, false)
				} else if job(s, v) != nil {
					_ = clock.Sleep(s.Ctx, c.cfg.Clock, pause)
					pause = min(2*pause, longestArchivePause)
				} else {
					pause = firstArchivePause
				}
				select {
				case <-pulse:
				case <-c.ctx.Done():
				}
			}
		})
	}
}

func (c *Controller) commitPlaces(ctx context.Context, s *RaftView, places ...*pb.ArchivePlace) error {
	return c.server.Submit(ctx, s, &pb.Request{Body: &pb.Request_ArchivePlaces{ArchivePlaces: &pb.ArchivePlaces{Places: places}}})
}

// rollPlacesForward commits what the nodes know of the places, and the log has lost.
func (c *Controller) rollPlacesForward(s *RaftView, v archiveView) error {
	if all := sets.ReportedPlaces(v.places, v.reports); all != v.places {
		return c.commitPlaces(s.Ctx, s, all.GetPlaces()...)
	}
	return nil
}

var errSettingsDiffer = errors.New("some nodes' settings do not lead to the archive")

// followSettings attaches the archive that the leader was started with, or later commits which other nodes' settings lead to it.
func (c *Controller) followSettings(s *RaftView, _ archiveView) error {
	k := &c.keeper
	k.claiming <- struct{}{}
	defer func() { <-k.claiming }()
	v, err := c.viewArchive(s)
	if err != nil || sets.ReportedPlaces(v.places, v.reports) != v.places {
		return err
	} else if v.places == nil {
		return c.attachSetting(s, v)
	}
	others := map[uint64]archiver.Finder{}
	for id, node := range c.findersOf(v) {
		if v.reports[id].GetArchiveSetting() != "" {
			others[id] = node
		}
	}
	if len(others) == 0 {
		return nil
	} else if place := k.claimer.Aliases(s.Ctx, sets.CurrentPlace(v.places), others); place != nil {
		err = c.commitPlaces(s.Ctx, s, place)
	}
	return cmp.Or(err, errSettingsDiffer) // their next reports are worth the pause
}

var errAttaching = errors.New("it is attaching the archive")

func (c *Controller) attachSetting(s *RaftView, v archiveView) error {
	places := c.cfg.Archive
	setting := places.UnknownSetting()
	if setting == "" {
		return nil
	} else if places.Noted() == nil {
		places.Note(errAttaching, true) // a cluster is not healthy before the first try, and the nodes say it if a run waits after that
	}
	offer := archiver.Offer{Address: setting, BySetting: true, MayMakeFolder: v.mayMakeFolder(v.sets[:1]), Nodes: c.findersOf(v),
		Enough: func(found []uint64) bool { return v.enough(found, false) }}
	if !offer.Enough(slices.Collect(maps.Keys(offer.Nodes))) {
		return nil // they are still starting
	}
	place, err := c.keeper.claimer.Claim(s.Ctx, offer)
	if err == nil {
		err = c.commitPlaces(s.Ctx, s, place)
	}
	if err == nil {
		c.cfg.Logger.Info("the archive is attached", "address", setting)
	} else if errors.Is(places.Noted(), errAttaching) && s.Ctx.Err() == nil {
		c.cfg.Logger.Warn("cannot attach the archive; trying again", "address", setting, "error", err)
	}
	places.Note(err, err != nil && !offer.MayMakeFolder)
	return err
}

// mayMakeFolder is false if runs were archived before the attach, and so the folder exists. It is also false if the sets that must
// find the claim have only one node, which can ask nobody whether it has only a mount point.
func (v archiveView) mayMakeFolder(asked []sets.View) bool {
	return len(v.runs) == 0 && slices.ContainsFunc(asked, func(set sets.View) bool { return len(sets.Nodes(set)) > 1 })
}

// findersOf returns the nodes that have answered lately. Only the first attach needs them to have the set's events, which they
// look for there. A move must not, since a recovery keeps a node from that until it can list the archive.
func (c *Controller) findersOf(v archiveView) map[uint64]archiver.Finder {
	nodes := map[uint64]archiver.Finder{}
	for _, set := range v.sets {
		for _, m := range sets.Nodes(set) {
			if r := v.reports[m.GetId()]; set.HasCopy(m, r) || v.places != nil && r.NodeReport != nil {
				nodes[m.GetId()] = c.Nodes.Of(m)
			}
		}
	}
	return nodes
}

// enough reports whether some nodes are a majority of every set, or else of the servers and of each set that has archived a run.
func (v archiveView) enough(nodes []uint64, everySet bool) bool {
	majority := func(members []*pb.SetMember) bool {
		lacking := slices.DeleteFunc(slices.Clone(members), func(m *pb.SetMember) bool { return slices.Contains(nodes, m.GetId()) })
		return 2*len(lacking) < len(members)
	}
	return !slices.ContainsFunc(v.sets, func(set sets.View) bool {
		counts := everySet || set.ID == 0 || slices.ContainsFunc(v.runs, func(r *pb.ArchivedRun) bool { return r.GetSet() == uint32(set.ID) })
		return counts && (!majority(set.GetMembers()) || len(set.GetNext()) > 0 && !majority(set.GetNext()))
	})
}

func emptied(p *pb.ArchivePlace) *pb.ArchivePlace {
	return &pb.ArchivePlace{Address: p.GetAddress(), Folder: p.GetFolder(), Claim: p.GetClaim(), Emptied: true}
}

// emptyLeftPlaces carries a move out. A place that fails does not hold up the others.
func (c *Controller) emptyLeftPlaces(s *RaftView, v archiveView) (failure error) {
	places, current, left := c.cfg.Archive, sets.CurrentPlace(v.places), sets.LeftPlaces(v.places)
	if current == nil {
		return nil
	}
	for _, p := range left {
		ctx, stop := c.whilePlacesStay(s, current, p)
		err := places.Empty(ctx, p, current, c.committedObjects, func(objects int) { c.keeper.objectsLeft.Store(int64(objects)) })
		if err == nil {
			err = c.commitPlaces(ctx, s, emptied(p))
		} else if ctx.Err() == nil {
			failure = cmp.Or(failure, fmt.Errorf("cannot move the archive away from %q: %w", p.GetAddress(), err))
		}
		if stop(); err != nil && failure == nil {
			return nil // the next round sees what has changed
		}
	}
	if places.Note(failure, true); failure == nil && len(left) > 0 {
		c.cfg.Logger.Info("the archive has been moved", "address", current.GetAddress())
		places.Tidy(s.Ctx, left, current)
	}
	return failure
}

func (c *Controller) committedObjects() []string { return c.ofAllSets(archiver.CommittedObjects) }

func (c *Controller) ofAllSets(objects func(wire.SetID, []string) []string) (names []string) {
	m, _ := c.server.RLock()
	defer c.server.RUnlock()
	for set := range wire.SetID(m.SetCount()) {
		names = append(names, objects(set, ArchivedRuns(m, set))...)
	}
	return names
}

// whilePlacesStay returns a context that ends once an operator has moved the archive again, or has given a place up.
func (c *Controller) whilePlacesStay(s *RaftView, current, left *pb.ArchivePlace) (context.Context, func()) {
	ctx, cancel := context.WithCancel(s.Ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		clock.Every(ctx, c.cfg.Clock, UpkeepPause, func() {
			if v, err := c.viewArchive(s); err == nil && (sets.CurrentPlace(v.places).GetClaim() != current.GetClaim() || sets.MergePlaces(v.places, emptied(left)) == v.places) {
				cancel()
			}
		})
	})
	return ctx, func() {
		cancel()
		watching.Wait()
	}
}

// ArchiveStatus says where the archive is, and how its move is going.
func (c *Controller) ArchiveStatus() (*pb.ArchiveStatus, error) {
	v, err := c.viewArchive(c.server.Raft())
	status := &pb.ArchiveStatus{Places: v.places}
	if moving := len(sets.LeftPlaces(v.places)) > 0; moving || v.places == nil {
		if failure := c.cfg.Archive.Noted(); failure != nil {
			status.Problem = strings.ToValidUTF8(failure.Error(), "?")
		}
		if moving {
			status.ObjectsLeft = uint64(c.keeper.objectsLeft.Load())
		}
	}
	return status, err
}

// ChangeArchive checks an operator's request about the archive, and commits it. Asking for what is so already only takes over
// the copies that have since come to the archive's address.
func (c *Controller) ChangeArchive(ctx context.Context, req *pb.ArchiveRequest) error {
	address := req.GetAddress()
	if address == "" || len(address) > maxArchiveAddress || !utf8.ValidString(address) {
		return pb.Errorf(pb.Code_CODE_INVALID, "an archive's address has 1 to %d bytes of text", maxArchiveAddress)
	}
	select {
	case c.keeper.claiming <- struct{}{}:
		defer func() { <-c.keeper.claiming }()
	case <-ctx.Done():
		return c.unavailable("is still trying the archive that it was started with")
	}
	s := c.server.Raft()
	v, err := c.viewArchive(s)
	if err != nil {
		return err
	} else if sets.ReportedPlaces(v.places, v.reports) != v.places {
		return c.unavailable("has yet to commit where the nodes know the archive to be")
	}
	current, action := sets.CurrentPlace(v.places), req.GetAction()
	var places []*pb.ArchivePlace
	switch {
	case action == pb.ArchiveRequest_ACTION_FORGET:
		places, err = c.forgetPlaces(ctx, s, v, address)
	case action != pb.ArchiveRequest_ACTION_ATTACH && action != pb.ArchiveRequest_ACTION_MOVE:
		err = pb.Errorf(pb.Code_CODE_INVALID, "the request has no action")
	case action == pb.ArchiveRequest_ACTION_ATTACH && current != nil && address != current.GetAddress():
		err = refused("the cluster's archive is %q: to change that, run `driftproof archive move`", current.GetAddress())
	case action == pb.ArchiveRequest_ACTION_MOVE && current == nil:
		err = refused("the cluster has no archive: run `driftproof archive attach`")
	default:
		places, err = c.claimAddress(ctx, s, v, address)
	}
	if err != nil || len(places) == 0 {
		return err
	}
	c.cfg.Archive.Note(nil, false)
	return c.commitPlaces(ctx, s, places...)
}

func refused(format string, args ...any) error {
	return pb.Errorf(pb.Code_CODE_REFUSED, "nothing was changed, because "+format, args...)
}

// forgetPlaces returns the places at an address as emptied, with any copies of them that lie at the archive's own.
func (c *Controller) forgetPlaces(ctx context.Context, s *RaftView, v archiveView, address string) (places []*pb.ArchivePlace, _ error) {
	current := sets.CurrentPlace(v.places)
	var left []*pb.ArchivePlace
	for _, p := range v.places.GetPlaces() {
		if p == current || p.GetAddress() != address {
			continue
		} else if places = append(places, emptied(p)); !p.GetEmptied() {
			left = append(left, p)
		}
	}
	if len(places) == 0 {
		return nil, refused("the archive has not been moved away from %q: see `driftproof archive status`", address)
	}
	question := fmt.Sprintf("%q among %d places", address, len(v.places.GetPlaces()))
	if check := c.keeper.forgetting; !check.answers(question, c.cfg.Clock.Now()) {
		check = &longCheck{question: question, term: s.Ctx, done: make(chan struct{})}
		c.keeper.forgetting = check
		go func() { check.end(c.checkOutOfReach(s.Ctx, left, current), c.cfg.Clock.Now()) }() // it only reads, and ends with the term
	}
	select {
	case <-c.keeper.forgetting.done:
	case <-ctx.Done():
		return nil, c.unavailable("is still trying the old address, which can take a minute")
	}
	check := c.keeper.forgetting
	if c.keeper.forgetting = nil; check.term.Err() != nil {
		return nil, c.unavailable("is no longer the leader")
	} else if check.err != nil {
		return nil, refusedFor(check.err)
	}
	copies, err := c.claimAddress(ctx, s, v, current.GetAddress())
	return append(places, copies...), err
}

func (c *Controller) checkOutOfReach(ctx context.Context, left []*pb.ArchivePlace, current *pb.ArchivePlace) error {
	for _, p := range left {
		if err := c.cfg.Archive.CheckOutOfReach(ctx, p, current, c.ofAllSets(archiver.CountingObjects)); err != nil {
			return err
		}
	}
	return nil
}

func refusedFor(cause error) error { return refused("%s", strings.ToValidUTF8(cause.Error(), "?")) }

// maxPlaces bounds the state, and each node's report.
const maxPlaces = 256

// claimAddress returns the cluster's folders at an address that the log lacks. The last is the archive's next place, unless it is there already.
func (c *Controller) claimAddress(ctx context.Context, s *RaftView, v archiveView, address string) ([]*pb.ArchivePlace, error) {
	var committed []*pb.ArchivedRun
	if _, err := c.server.ViewAs(s, func(m *state.Machine) error {
		committed = m.Archived()
		return nil
	}); err != nil {
		return nil, err
	}
	folder, places, err := c.cfg.Archive.TakeOver(ctx, v.places, committed, address)
	current := sets.CurrentPlace(v.places)
	isThere := address == current.GetAddress() && folder == current.GetFolder()
	switch {
	case err != nil:
		return nil, refusedFor(err)
	case len(v.places.GetPlaces())+len(places) >= maxPlaces && (!isThere || len(places) > 0):
		return nil, refused("the archive has had the limit of %d places", maxPlaces)
	case isThere:
		return places, nil
	}
	offer := archiver.Offer{Address: address, Folder: folder, MayMakeFolder: v.mayMakeFolder(v.sets), Nodes: c.findersOf(v),
		Enough: func(found []uint64) bool { return v.enough(found, true) }}
	if !offer.Enough(slices.Collect(maps.Keys(offer.Nodes))) {
		return nil, c.unavailable("needs a majority of every set to try the archive: see `driftproof status`")
	}
	place, err := c.keeper.claimer.Claim(ctx, offer)
	if err != nil {
		return nil, refusedFor(err)
	}
	return append(places, place), nil
}
