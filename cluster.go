package driftproof

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/driftproof/driftproof/internal/client/verify"
	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/zone"
)

// Member is a server of the cluster.
type Member struct {
	ID uint64
	// PeerAddr is where other nodes reach it, and DoorAddr where clients do.
	PeerAddr, DoorAddr string
	// Learner says that it does not vote yet.
	Learner bool
}

// MemberStatus says how a server is doing.
type MemberStatus struct {
	Member
	// Role is leader, follower, candidate, learner, unsure or unreachable.
	Role                          string
	Term, LastIndex, AppliedIndex uint64
	// Lag counts the log entries by which it is behind the leader, or with no leader behind the server that has applied the most.
	Lag uint64
	// Problem says what is wrong, or what the server waits for. It is empty if the server is well.
	Problem                                  string
	DiskFreeBytes, SealedBytes, SealedEvents uint64
	Version                                  string
	// Zone is empty if the server has none, or none is known.
	Zone string
}

// Health sums up a cluster.
type Health string

// A cluster takes appends to every shard unless it is Down.
const (
	Healthy  Health = "healthy"
	Degraded Health = "degraded"
	Down     Health = "down"
)

// Totals says how fresh the counts in a Status are.
type Totals string

const (
	// TotalsCurrent are those of a working leader.
	TotalsCurrent Totals = pb.TotalsCurrent
	// TotalsLastKnown are those of the server that has applied the most. They may lack the latest changes.
	TotalsLastKnown Totals = pb.TotalsLastKnown
	// TotalsUnknown says that no server that answered has loaded its data. The counts are then 0.
	TotalsUnknown Totals = pb.TotalsUnknown
)

// Status says how a cluster is doing.
type Status struct {
	Cluster string
	Health  Health
	// Reasons say why the cluster is not healthy.
	Reasons []string
	// Slow names the nodes that are much slower than their peers, such as "server 2". Work has moved
	// away from them. One makes the cluster degraded if its own disk or CPU is the cause, and not if its network may be.
	Slow []string
	// FailingShards sums up PoolInfo.Failing over the active pools. They do not make the cluster degraded either.
	FailingShards uint64
	// Retention has a sentence about each reader that retention waits for, and each that a trim has stopped. It may be some seconds old.
	Retention []string
	// Leader is a member's id, or 0 if there is none.
	Leader, Term             uint64
	Members                  []MemberStatus
	Gateways                 []string
	Sessions, Shards, Events uint64
	// ServiceTime is the time that the cluster has had a leader. Leases expire by it.
	ServiceTime time.Duration
	// Totals says how fresh Sessions, Shards, Events and ServiceTime are.
	Totals Totals
	// Sets are the storage sets, in the order of their ids. It is empty if Totals is TotalsUnknown.
	Sets []StorageSet
	// ClusterVersion decides the formats that the nodes speak and write. See Admin.RaiseVersion.
	ClusterVersion int
	// Programs say what each server, storage node and gateway that answered is running.
	Programs []NodeProgram
	// DoorZones has the zone of each gateway and each server's door that has one, by its address.
	DoorZones map[string]string
	// PreferredZones are those in which the leader should be. See Admin.PreferZones.
	PreferredZones []string
}

// Status asks how the cluster is doing. It needs no quorum.
func (a Admin) Status(ctx context.Context) (Status, error) {
	reply, err := a.client.call(ctx, &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}, 0)
	s := reply.GetStatus()
	status := Status{
		Cluster: s.GetCluster(), Health: Health(s.GetHealth()), Reasons: s.GetReasons(), Leader: s.GetLeader(), Term: s.GetTerm(),
		Gateways: s.GetGateways(), Sessions: s.GetSessions(), Shards: s.GetShards(), Events: s.GetEvents(), FailingShards: s.GetFailingShards(),
		ServiceTime: millis(s.GetServiceTimeMs()), Totals: Totals(s.GetTotals()), Slow: s.GetSlow(), ClusterVersion: int(s.GetClusterVersion()),
		DoorZones: s.GetDoorZones(), PreferredZones: s.GetPreferredZones(), Retention: s.GetRetention(),
	}
	for _, p := range s.GetPrograms() {
		status.Programs = append(status.Programs, NodeProgram{p.GetNode(), p.GetRelease(), int(p.GetNewestVersion())})
	}
	for _, ms := range s.GetMembers() {
		m := ms.GetMember()
		status.Members = append(status.Members, MemberStatus{
			Member: Member{ID: m.GetId(), PeerAddr: m.GetPeerAddr(), DoorAddr: m.GetDoorAddr(), Learner: m.GetLearner()},
			Role:   ms.Role, Term: ms.Term, LastIndex: ms.LastIndex, AppliedIndex: ms.AppliedIndex, Lag: ms.Lag, Problem: ms.Problem,
			DiskFreeBytes: ms.DiskFreeBytes, SealedBytes: ms.SealedBytes, SealedEvents: ms.SealedEvents, Version: ms.Version, Zone: ms.Zone,
		})
	}
	for _, set := range s.GetSets() {
		status.Sets = append(status.Sets, setOf(set))
	}
	return status, err
}

// AddMember adds a server as a learner. It becomes a voter once it has caught up.
func (a Admin) AddMember(ctx context.Context, m Member) error { return a.AddMemberFor(ctx, 0, m) }

// AddMemberFor is AddMember for a server that is to replace another. It removes none, but the zones are checked as if it did.
func (a Admin) AddMemberFor(ctx context.Context, old uint64, m Member) error {
	if err := checkNames(m.PeerAddr, m.DoorAddr); err != nil {
		return err
	}
	return a.do(ctx, &pb.Request{Body: &pb.Request_Member{Member: &pb.MemberRequest{Action: pb.MemberRequest_ACTION_ADD,
		Member: &pb.Member{Id: m.ID, PeerAddr: m.PeerAddr, DoorAddr: m.DoorAddr}, Replaces: old, AnyZone: a.anyZone}}})
}

// RemoveMember removes a server. Once it has returned nil, that server can be stopped for good. It
// fails with ErrRefused if the rest would have no working majority, and with ErrNotFound if the id never was a member's.
func (a Admin) RemoveMember(ctx context.Context, id uint64) error {
	return a.member(ctx, pb.MemberRequest_ACTION_REMOVE, &pb.Member{Id: id})
}

// RevokeCertificate has the nodes refuse a gateway's certificate, and all that `driftproof cert renew` has made of it or
// it from. A server or a storage node needs no such call, since its removal does the same.
func (a Admin) RevokeCertificate(ctx context.Context, cert *x509.Certificate) error {
	id, err := security.IdentityOf(cert)
	if err != nil {
		return invalid(err)
	} else if own := a.client.Cluster(); id.Cluster != own {
		return invalid(fmt.Errorf("the certificate is that of %v, and this is cluster %s", id, own))
	}
	return a.member(ctx, pb.MemberRequest_ACTION_REVOKE_CERTIFICATE, &pb.Member{Id: security.Holder(id, cert)})
}

// TransferLeadership makes a server the leader. It fails with ErrRefused if that server is down or unsure.
func (a Admin) TransferLeadership(ctx context.Context, id uint64) error {
	return a.member(ctx, pb.MemberRequest_ACTION_TRANSFER_LEADERSHIP, &pb.Member{Id: id})
}

func (a Admin) member(ctx context.Context, action pb.MemberRequest_Action, m *pb.Member) error {
	return a.do(ctx, &pb.Request{Body: &pb.Request_Member{Member: &pb.MemberRequest{Action: action, Member: m, AnyZone: a.anyZone}}})
}

// StorageNode is a process that `driftproof storage` runs. In set 0, and in a set that was removed into it, it is a server.
type StorageNode struct {
	// No server and no other storage node has the ID.
	ID       uint64
	PeerAddr string
}

// StorageNodeStatus says how one of a set's nodes is doing. Without a leader, only the Role is known.
type StorageNodeStatus struct {
	StorageNode
	// Role is member, joining or leaving.
	Role string
	// Problem says why the node is not a whole and working copy. It is empty if it is.
	Problem                                  string
	DiskFreeBytes, SealedBytes, SealedEvents uint64
	// Zone is empty if the node has none, or none is known.
	Zone string
}

// SetState says whether a set takes new appends, and whether its nodes are still needed.
type SetState string

const (
	// SetActive takes a share of new appends.
	SetActive SetState = pb.SetActive
	// SetDrained takes none, and still holds its events.
	SetDrained SetState = pb.SetDrained
	// SetRemoving is having its events copied by the nodes of the set HeldBy.
	SetRemoving SetState = pb.SetRemoving
	// SetRemoved is held by those nodes, which have all copied it. Its own nodes can be stopped for good.
	SetRemoved SetState = pb.SetRemoved
)

// StorageSet is 3 or 5 nodes that each hold a copy of some shards' events. Set 0 is the servers themselves.
type StorageSet struct {
	ID    int
	State SetState
	// HeldBy is the set whose nodes hold the events, or are to. It is ID until the set is removed.
	HeldBy int
	// Slots is how many of the 256 slots, among which the shards are spread, send their appends to the set.
	Slots int
	Nodes []StorageNodeStatus
	// Problem says why the set takes no appends, or what a change of its members is waiting for. It is empty if the set is well.
	Problem string
	// NeededZones are those whose loss would leave the set without a majority. For set 0, that stops the servers.
	NeededZones []string
}

func setOf(s *pb.StorageSet) StorageSet {
	set := StorageSet{ID: int(s.GetId()), State: SetState(s.GetState()), HeldBy: int(s.GetHeldBy()), Slots: int(s.GetSlots()), Problem: s.GetProblem(), NeededZones: s.GetNeededZones()}
	for _, n := range s.GetNodes() {
		set.Nodes = append(set.Nodes, StorageNodeStatus{
			StorageNode: StorageNode{ID: n.GetNode().GetId(), PeerAddr: n.GetNode().GetPeerAddr()}, Role: n.GetRole(), Problem: n.GetProblem(),
			DiskFreeBytes: n.GetDiskFreeBytes(), SealedBytes: n.GetSealedBytes(), SealedEvents: n.GetSealedEvents(), Zone: n.GetZone(),
		})
	}
	return set
}

// Sets describes every storage set, in the order of their ids. Like Status it needs no quorum, and a leader asks every node anew.
func (a Admin) Sets(ctx context.Context) ([]StorageSet, error) {
	status, err := a.Status(ctx)
	if err == nil && len(status.Sets) == 0 {
		err = &refusal{ErrUnavailable, pb.ErrSetsUnknown.GetMessage()}
	}
	return status.Sets, err
}

// AddSet makes a set of 3 or 5 storage nodes, gives it an even share of new appends, and returns its id.
// No stored event moves. It fails with ErrRefused unless all the nodes are running. Calling it twice changes nothing.
func (a Admin) AddSet(ctx context.Context, nodes ...StorageNode) (int, error) {
	return a.changeSets(ctx, &pb.ChangeSetsRequest{Action: pb.ChangeSetsRequest_ACTION_ADD}, nodes...)
}

// ReplaceStorageNode puts a running node in the place of another, which may be dead, and returns their set's id.
// The new node then copies the set's events. The old one can be stopped once Sets no longer lists it, and shows no problem with the others.
func (a Admin) ReplaceStorageNode(ctx context.Context, old uint64, node StorageNode) (int, error) {
	return a.changeSets(ctx, &pb.ChangeSetsRequest{Action: pb.ChangeSetsRequest_ACTION_REPLACE_NODE, OldNode: old}, node)
}

// DrainSet sends a set's new appends to the other sets. It keeps the events that it has, and serves reads of them.
func (a Admin) DrainSet(ctx context.Context, set int) error {
	return a.changeWholeSet(ctx, pb.ChangeSetsRequest_ACTION_DRAIN, set)
}

// ResumeSet gives a drained set a share of new appends again.
func (a Admin) ResumeSet(ctx context.Context, set int) error {
	return a.changeWholeSet(ctx, pb.ChangeSetsRequest_ACTION_RESUME, set)
}

// RemoveSet has the servers begin to copy a drained set's events. Keep its nodes running until Sets shows SetRemoved.
func (a Admin) RemoveSet(ctx context.Context, set int) error {
	return a.RemoveSetInto(ctx, set, 0)
}

// RemoveSetInto is RemoveSet with another set's nodes in the place of the servers.
func (a Admin) RemoveSetInto(ctx context.Context, set, into int) error {
	if !fitsUint32(set) || !fitsUint32(into) {
		return errSetID
	}
	_, err := a.changeSets(ctx, &pb.ChangeSetsRequest{Action: pb.ChangeSetsRequest_ACTION_REMOVE, Set: new(uint32(set)), Into: uint32(into)})
	return err
}

var errSetID = invalid(errors.New("a set's id is negative or too large"))

// CancelSetChange ends the replacement or removal that is under way in a set, if any. The set keeps the nodes that it had.
// A replacement is over once the new node has copied the events or the old one has failed, so ask Sets which nodes remain.
func (a Admin) CancelSetChange(ctx context.Context, set int) error {
	return a.changeWholeSet(ctx, pb.ChangeSetsRequest_ACTION_CANCEL, set)
}

func (a Admin) changeWholeSet(ctx context.Context, action pb.ChangeSetsRequest_Action, set int) error {
	if !fitsUint32(set) {
		return errSetID
	}
	_, err := a.changeSets(ctx, &pb.ChangeSetsRequest{Action: action, Set: new(uint32(set))})
	return err
}

func (a Admin) changeSets(ctx context.Context, req *pb.ChangeSetsRequest, nodes ...StorageNode) (int, error) {
	for _, n := range nodes {
		if err := checkNames(n.PeerAddr); err != nil {
			return 0, err
		}
		req.Nodes = append(req.Nodes, &pb.StorageNode{Id: n.ID, PeerAddr: n.PeerAddr})
	}
	req.AnyZone = a.anyZone
	reply, err := a.command(ctx, &pb.Request{Body: &pb.Request_ChangeSets{ChangeSets: req}})
	return int(reply.GetSet().GetId()), err
}

// Loss lists the streams with events that are gone from every disk of their set.
type Loss struct {
	// Streams counts them. Lost has the first 1,000, each with the number from which it is whole.
	Streams int
	Lost    []Missed
	// TrimmedStreams counts those that are trimmed, since no event before the lost ones can be read. The others get gaps.
	// Trimmed has the first 1,000, each with its new first number. They come first in Lost.
	TrimmedStreams int
	Trimmed        []Missed
	// Absent has the storage nodes that were not asked, since they do not answer and are being replaced. Their disks may have the events.
	Absent []uint64
	// Former has the nodes that have left those streams' sets, and do not answer. Their disks may have the events too.
	// A 0 stands for those that the cluster has no record of, such as any that left before cluster version 6.
	Former []uint64
	// Missing counts the runs and bundles that stay missing or damaged until AcceptLoss. Reads may wait for them even if Streams is 0.
	Missing int
	// Listing names this answer of FindLoss, for AcceptListedLoss. It is 0 before cluster version 6.
	Listing uint64
}

// FindLoss says what AcceptLoss would give up, and gives nothing up. It fails with ErrRefused unless every node of every set answers,
// apart from those in Loss.Absent.
func (a Admin) FindLoss(ctx context.Context) (Loss, error) {
	loss, err := a.loss(ctx, &pb.ChangeSetsRequest{Action: pb.ChangeSetsRequest_ACTION_FIND_LOSS})
	if err == nil {
		a.client.lossListing.Store(loss.Listing)
	}
	return loss, err
}

// AcceptLoss gives up the events that are gone from every disk of their set, so that the set goes on. They leave a gap, at which
// a read ends with a TrimmedError, unless their stream is in Loss.Trimmed. It fails with ErrRefused if it would have to delete
// an event that can be read, as FindLoss then does, or give up any event that this client's last FindLoss at this leader has not listed.
// So call FindLoss first, and both again after a failure. It is also refused while a node is in Loss.Former: start that node, or
// name it in gone if its files are gone for good.
func (a Admin) AcceptLoss(ctx context.Context, gone ...uint64) (Loss, error) {
	return a.AcceptListedLoss(ctx, a.client.lossListing.Load(), gone...)
}

// AcceptListedLoss is AcceptLoss after a FindLoss of another client with the same key, which gave the Loss.Listing.
// With 0, it is refused if anybody has been shown a list that may lack some of those events.
func (a Admin) AcceptListedLoss(ctx context.Context, listing uint64, gone ...uint64) (Loss, error) {
	return a.loss(ctx, &pb.ChangeSetsRequest{Action: pb.ChangeSetsRequest_ACTION_ACCEPT_LOSS, GoneNodes: gone, Listing: listing})
}

func (a Admin) loss(ctx context.Context, req *pb.ChangeSetsRequest) (Loss, error) {
	reply, err := a.command(ctx, &pb.Request{Body: &pb.Request_ChangeSets{ChangeSets: req}})
	set := reply.GetSet()
	loss := Loss{Streams: int(set.GetLostStreams()), TrimmedStreams: int(set.GetLostStreams() - set.GetUntrimmedStreams()), Absent: set.GetAbsentNodes(),
		Former: set.GetFormerNodes(), Missing: int(set.GetMissing()), Listing: set.GetListing()}
	for i, m := range set.GetLost() {
		missed := Missed{Shard: m.GetShard(), Before: Seq(m.GetBefore())}
		if loss.Lost = append(loss.Lost, missed); i < len(set.GetTrimmedBefore()) && set.GetTrimmedBefore()[i] != 0 {
			loss.Trimmed = append(loss.Trimmed, Missed{Shard: m.GetShard(), Before: Seq(set.GetTrimmedBefore()[i])})
		}
	}
	return loss, err
}

// NodeProgram says which release a node runs.
type NodeProgram struct {
	// Node is such as "server 1", "storage node 6" or "gateway gw1:7400".
	Node    string
	Release string
	// NewestVersion is the highest version of the cluster that the release supports.
	NewestVersion int
}

// RaiseVersion ends an upgrade: the cluster begins to use the formats and features of the given version. No node
// can then go back to a release that does not support it. It fails with ErrRefused unless every server and storage
// node answers, and they and the gateways all support the version. A node that is being replaced or removed need
// not answer. Calling it twice changes nothing.
func (a Admin) RaiseVersion(ctx context.Context, version int) error {
	return a.do(ctx, &pb.Request{Body: &pb.Request_RaiseVersion{RaiseVersion: &pb.RaiseVersionRequest{Version: uint32(min(max(version, 0), math.MaxInt32))}}})
}

// digestTimeout is how long Verify waits for a sign of life from a server.
const digestTimeout = 10 * time.Second

// Verification compares the servers and the storage nodes at one log position.
type Verification struct {
	Index uint64
	// Events is how many events one copy of every set has. Those in object storage are not among them.
	Events uint64
	// Servers and StorageNodes are the ids of those that were compared.
	Servers, StorageNodes []uint64
	// Problems names each node that differs from the others, or could not be compared. With none, all agree.
	Problems []string
}

// Verify has every server read its state, and every node all the history on its disk, and compares the
// results. Appends go on meanwhile. It takes about a second for each two million events.
func (a Admin) Verify(ctx context.Context) (Verification, error) {
	return a.verify(ctx, func() *pb.AgeRange { return nil })
}

// VerifyBetween is Verify, but of the archive it reads only what was appended between two times, and a little more. So a long
// history can be checked a day at a time. The times count back from now, in service time. It needs version 7 of the cluster.
func (a Admin) VerifyBetween(ctx context.Context, since, until time.Time) (Verification, error) {
	if until.Before(since) {
		return Verification{}, pb.Errorf(pb.Code_CODE_INVALID, "the stretch to verify ends before it begins")
	}
	return a.verify(ctx, func() *pb.AgeRange {
		const margin = time.Minute // for the way to the log, so that stretches which meet leave nothing out
		now := a.client.clock.Wall()
		return &pb.AgeRange{YoungestMs: now.Sub(until).Milliseconds(), OldestMs: now.Sub(since).Milliseconds() + margin.Milliseconds()}
	})
}

func (a Admin) verify(ctx context.Context, ages func() *pb.AgeRange) (Verification, error) {
	status, err := a.Status(ctx)
	if err != nil {
		return Verification{}, err
	}
	reply, err := a.client.call(ctx, &pb.Request{Body: &pb.Request_Verify{Verify: &pb.VerifyRequest{Archived: ages()}}}, 0)
	if err != nil {
		return Verification{}, err
	}
	index, servers := reply.GetDigest().GetIndex(), make([]verify.Server, len(status.Members))
	var asking sync.WaitGroup
	for i, m := range status.Members {
		asking.Go(func() {
			digest, err := a.digest(ctx, m.ID, index)
			servers[i] = verify.Server{ID: m.ID, Digest: digest, Err: err}
		})
	}
	asking.Wait()
	if ctx.Err() != nil {
		return Verification{}, context.Cause(ctx)
	}
	var expected []verify.Copy
	for _, set := range status.Sets {
		for _, n := range set.Nodes {
			expected = append(expected, verify.Copy{Set: set.ID, Node: n.ID})
		}
	}
	v := verify.Compare(servers, expected)
	return Verification{Index: index, Events: v.Events, Servers: v.Servers, StorageNodes: v.StorageNodes, Problems: v.Problems}, nil
}

func (a Admin) digest(ctx context.Context, server, index uint64) (*pb.Digest, error) {
	for {
		asking, cancel := clock.WithTimeout(ctx, a.client.clock, digestTimeout)
		reply, err := a.client.call(asking, &pb.Request{Body: &pb.Request_Digest{Digest: &pb.DigestRequest{Server: server, Index: index}}}, 1000)
		cancel()
		if err != nil || !reply.GetDigest().GetPending() {
			return reply.GetDigest(), err
		}
	}
}

// Archive says where the cluster keeps its old runs.
type Archive struct {
	// Address is a folder or an s3:// URL, or "" if no archive is attached.
	Address string
	// Aliases are other addresses by which some nodes reach it.
	Aliases []string
	// Left has the addresses that it is being moved away from. Erasures wait until there are none.
	Left []string
	// ObjectsLeft counts the objects that are still in the one of those that is being emptied.
	ObjectsLeft int
	// Problem says why the last try to attach or to move the archive has failed.
	Problem string
}

// Archive describes the cluster's archive.
func (a Admin) Archive(ctx context.Context) (Archive, error) {
	reply, err := a.client.call(ctx, &pb.Request{Body: &pb.Request_DescribeArchive{DescribeArchive: &pb.DescribeArchiveRequest{}}}, 0)
	return archiveOf(reply.GetArchive()), err
}

// AttachArchive gives a cluster that has no archive one at an address. It fails with ErrRefused unless a majority of every set reaches it.
func (a Admin) AttachArchive(ctx context.Context, address string) (Archive, error) {
	return a.changeArchive(ctx, pb.ArchiveRequest_ACTION_ATTACH, address)
}

// MoveArchive begins to move the archive to an address, and to empty the place that it leaves. Appends and reads go on.
// The move has ended once Archive.Left is empty.
func (a Admin) MoveArchive(ctx context.Context, address string) (Archive, error) {
	return a.changeArchive(ctx, pb.ArchiveRequest_ACTION_MOVE, address)
}

// ForgetArchive gives up one of Archive.Left that is gone for good. The objects that are only there count as lost, and no erasure covers it.
// If the address is silent, the call takes about a minute.
// It fails with ErrRefused while that address still gives an object that has not been moved.
func (a Admin) ForgetArchive(ctx context.Context, address string) (Archive, error) {
	return a.changeArchive(ctx, pb.ArchiveRequest_ACTION_FORGET, address)
}

func (a Admin) changeArchive(ctx context.Context, action pb.ArchiveRequest_Action, address string) (Archive, error) {
	if !utf8.ValidString(address) {
		return Archive{}, pb.Errorf(pb.Code_CODE_INVALID, "the address %q is not UTF-8", address)
	}
	reply, err := a.command(ctx, &pb.Request{Body: &pb.Request_ChangeArchive{ChangeArchive: &pb.ArchiveRequest{Action: action, Address: address}}})
	return archiveOf(reply.GetArchive()), err
}

func archiveOf(s *pb.ArchiveStatus) Archive {
	current := sets.CurrentPlace(s.GetPlaces())
	described := Archive{Address: current.GetAddress(), Aliases: current.GetAliases(), ObjectsLeft: int(s.GetObjectsLeft()), Problem: s.GetProblem()}
	for _, p := range sets.LeftPlaces(s.GetPlaces()) {
		described.Left = append(described.Left, p.GetAddress())
	}
	return described
}

// AnyZone returns an Admin whose changes of servers and sets are made even if the loss of one zone could then stop more
// than before. Otherwise they fail with ErrRefused.
func (a Admin) AnyZone() Admin {
	a.anyZone = true
	return a
}

// PreferZones says in which zones the leader should be, best first, or with none that any will do. The lead goes to the best
// zone that has a sound server, and returns there after a failure. It fails with ErrNotFound for a zone that has no server.
func (a Admin) PreferZones(ctx context.Context, zones ...string) error {
	names, err := zone.ParseList(zones)
	if err != nil {
		return invalid(err)
	}
	status, err := a.Status(ctx)
	if err != nil {
		return err
	}
	for _, name := range names {
		if !slices.ContainsFunc(status.Members, func(m MemberStatus) bool { return m.Zone == name }) {
			return &refusal{ErrNotFound, fmt.Sprintf("no server is known to be in zone %s: see `driftproof status`", name)}
		}
	}
	return a.do(ctx, &pb.Request{Body: &pb.Request_PreferZones{PreferZones: &pb.Placement{Preferred: names}}})
}

// VouchOptions say what a recovery may take over from a log that has perhaps lost its end. Every vouch must have
// the same. Until enough servers can elect a leader, a second vouch for a server replaces the options of its first.
type VouchOptions struct {
	// KeepKeys are the ids of the API keys that stay valid, besides the caller's. Without KeepAllKeys, all others are
	// revoked, as they may have been in the lost part.
	KeepKeys    []uint64
	KeepAllKeys bool
	// KeepRetention keeps the retention rules. Otherwise they are removed, as they may have been in the lost part.
	KeepRetention bool
	// LongestLease is the longest lease that any worker may still believe in. No session is opened until it has run out.
	// With nil it is an hour if any server is down or has rebooted, and otherwise the longest that they know of. Reopen shortens it.
	LongestLease *time.Duration
	// Above is a token that every later one must exceed: the highest that your workers or databases have seen, or 1 if nothing
	// outside Driftproof keeps tokens. Without it, the vouch fails with ErrInvalid if any server is down, has rebooted or has halted.
	Above Token
}

// Vouch is VouchWith with the zero options, which keep no other key and no retention rule. It fails wherever Above is required.
func (a Admin) Vouch(ctx context.Context, id uint64) error {
	return a.VouchWith(ctx, id, VouchOptions{})
}

// VouchWith lets the cluster do without whatever an unsure server's disk has lost, which may be confirmed appends.
// Once enough servers can elect a leader, the cluster begins a new epoch, in which every lease has ended.
func (a Admin) VouchWith(ctx context.Context, id uint64, o VouchOptions) error {
	options := &pb.VouchOptions{KeepKeys: o.KeepKeys, KeepAllKeys: o.KeepAllKeys, KeepRetention: o.KeepRetention, Above: uint64(o.Above)}
	if o.LongestLease != nil {
		ms, err := longestLeaseMs(*o.LongestLease)
		if err != nil {
			return err
		}
		options.LongestLeaseMs = &ms
	}
	return a.do(ctx, &pb.Request{Body: &pb.Request_Member{Member: &pb.MemberRequest{Action: pb.MemberRequest_ACTION_VOUCH, Member: &pb.Member{Id: id}, Vouch: options}}})
}

// Reopen gives the longest lease that any worker may still believe in, while a recovered or restored cluster waits for that
// to run out. If it is too short, two workers may both hold a shard, though only one can append.
func (a Admin) Reopen(ctx context.Context, longestLease time.Duration) error {
	ms, err := longestLeaseMs(longestLease)
	if err != nil {
		return err
	}
	return a.do(ctx, &pb.Request{Body: &pb.Request_Reopen{Reopen: &pb.Reopen{LongestLeaseMs: ms}}})
}

func longestLeaseMs(d time.Duration) (uint32, error) {
	if err := wire.CheckLongestLease(d); err != nil {
		return 0, invalid(err)
	}
	return uint32((d + time.Millisecond - 1).Milliseconds()), nil
}
