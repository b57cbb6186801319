package controller

import (
	"testing"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestReadersWaitForAPlaceWhileTheServersOwnNodeIsBehind(t *testing.T) {
	nodes := newNodes(t.Context(), Config{ID: 1})
	own := query.Source{State: &pb.SetState{Members: []*pb.SetMember{{Id: 1}}}}
	if !nodes.AnswersItself(own, false) {
		t.Error("a reader of the server's own node has to queue")
	}
	nodes.avoid(nodes.own)
	if nodes.AnswersItself(own, false) {
		t.Error("readers go to other nodes without a queue, so a crowd of them is refused")
	}
}
