package server_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/server"
)

func TestADoorThatHearsNoServerDoesNotSayThatNothingIsRevoked(t *testing.T) {
	t.Parallel()
	port, claim, err := local.ReservePorts(3)
	if err != nil {
		t.Fatal(err)
	}
	defer claim.Close()
	addr := func(i int) string { return fmt.Sprint("127.0.0.1:", port+i) }
	g, err := server.StartGateway(server.GatewayConfig{Node: server.Node{Cluster: "test", Listen: addr(0), Members: []*pb.Member{{Id: 1, PeerAddr: addr(1), DoorAddr: addr(2)}}}})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = g.Stop() }()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+addr(0)+"/revoked", nil)
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("the door answered %s", answer.Status)
	}
}
