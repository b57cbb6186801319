// Package consensus replicates one log over a group of servers.
package consensus

import (
	"context"
	"errors"
	"io"

	"github.com/driftproof/driftproof/internal/disk"
	"github.com/driftproof/driftproof/internal/pb"
)

// Network is a *transport.Network.
type Network any

// Node is a running server.
type Node struct{}

// Found writes a new cluster's first snapshot.
func Found(fs disk.FS, members []*pb.Member, index uint64, state func(io.Writer) error) error {
	return errors.ErrUnsupported
}

// Start starts a server.
func Start(Config) (*Node, error) { return nil, errors.ErrUnsupported }

func (n *Node) Wake()                                                        {}
func (n *Node) ReadIndex(ctx context.Context) (uint64, error)                { return 0, nil }
func (n *Node) SaveSnapshot(index uint64, write func(io.Writer) error) error { return nil }
func (n *Node) Status() Status                                               { return Status{} }
func (n *Node) AddMember(ctx context.Context, m *pb.Member) error            { return nil }
func (n *Node) RemoveMember(ctx context.Context, id uint64) error            { return nil }
func (n *Node) Transfer(ctx context.Context, id uint64) error                { return nil }
func (n *Node) Vouch() error                                                 { return nil }
func (n *Node) Stop() error                                                  { return nil }
func (n *Node) Done() <-chan struct{}                                        { return nil }
func (n *Node) Err() error                                                   { return nil }
