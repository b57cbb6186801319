package web

import (
	"context"

	"github.com/driftproof/driftproof/internal/pb"
)

func (s service) Erase(ctx context.Context, req *pb.EraseRequest) (*pb.Erasure, error) {
	return call(ctx, s, &pb.Request{Body: &pb.Request_Erase{Erase: req}}, (*pb.Response).GetErasure)
}

func (s service) GetErasure(ctx context.Context, req *pb.GetErasureRequest) (*pb.Erasure, error) {
	return call(ctx, s, &pb.Request{Body: &pb.Request_GetErasure{GetErasure: req}}, (*pb.Response).GetErasure)
}
