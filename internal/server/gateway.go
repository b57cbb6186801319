package server

import (
	"errors"
	"fmt"
	"net"
	"sync"

	"github.com/driftproof/driftproof/internal/version"
)

// GatewayConfig describes a gateway.
type GatewayConfig struct {
	Node
	// Advertise is where clients reach the gateway. It defaults to the address that it listens on.
	Advertise string
}

// Gateway is a front door in a process of its own.
type Gateway struct{ running }

// StartGateway runs a gateway.
func StartGateway(c GatewayConfig) (*Gateway, error) {
	if err := c.complete(); err != nil {
		return nil, err
	}
	if c.Listen == "" {
		return nil, errors.New("a gateway needs an address for clients: give --listen")
	}
	clients, err := c.listen(c.Listen)
	if err != nil {
		return nil, err
	}
	if c.Advertise == "" {
		if clients.Addr().(*net.TCPAddr).IP.IsUnspecified() {
			_ = clients.Close()
			return nil, fmt.Errorf("clients cannot dial %s: give the gateway's own address with --advertise", c.Listen)
		}
		c.Advertise = clients.Addr().String()
	}
	var undo teardown
	undo.add(clients.Close)
	versions := version.NewTracker(c.Program, version.First, nil)
	network := c.network(nil, versions)
	undo.addFunc(network.Close)
	undo.addFunc(c.openDoor(network, 0, nil, c.Advertise, clients))
	c.Logger.Info("gateway started", "cluster", c.Cluster, "clients", c.Advertise)
	return &Gateway{running{sync.OnceValue(undo.run), versions.Outdated()}}, nil
}
