package web

import (
	"context"

	"github.com/driftproof/driftproof/internal/pb"
)

func (s service) ListSets(ctx context.Context, _ *pb.ListSetsRequest) (*pb.ListSetsResponse, error) {
	status, err := s.Status(ctx, &pb.StatusRequest{})
	if err == nil && len(status.GetSets()) == 0 {
		err = connectError(pb.ErrSetsUnknown)
	}
	return &pb.ListSetsResponse{Sets: status.GetSets()}, err
}

func (s service) ChangeSets(ctx context.Context, req *pb.ChangeSetsRequest) (*pb.StorageSet, error) {
	return call(ctx, s, &pb.Request{Body: &pb.Request_ChangeSets{ChangeSets: req}}, (*pb.Response).GetSet)
}
