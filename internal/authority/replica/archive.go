package replica

import (
	"context"

	"github.com/driftproof/driftproof/internal/pb"
)

// changeArchive acts on an operator's request about the archive. It takes a turn with the changes of members, so that a late copy does nothing.
func (a asked) changeArchive(r *pb.Request) (*pb.Response, error) {
	if err := a.inMemberTurn(r.GetStamp(), func(ctx context.Context) error { return a.controller.ChangeArchive(ctx, r.GetChangeArchive()) }); err != nil {
		return nil, err
	}
	return a.getArchive()
}

func (a asked) getArchive() (*pb.Response, error) {
	if err := a.authorize(pb.Role_ROLE_ADMIN, ""); err != nil {
		return nil, err
	}
	status, err := a.controller.ArchiveStatus()
	return &pb.Response{Body: &pb.Response_Archive{Archive: status}}, err
}
