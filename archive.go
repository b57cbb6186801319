package driftproof

import (
	"context"
	"unicode/utf8"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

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
