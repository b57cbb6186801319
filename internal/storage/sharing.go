package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/net/rpc"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/varint"
)

// checkShared fails unless enough peers to make a majority with this node find a run's object.
// The mount point of a share that is not mounted takes uploads too, and reads them back whole.
func (ar *archiver) checkShared(ctx context.Context, info run.Info) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	peers := ar.set.peers()
	answers := make(chan error, len(peers))
	for _, peer := range peers {
		go func() { answers <- ar.askToFind(ctx, peer, info) }()
	}
	var reasons []string
	for needed := (len(peers) + 1) / 2; needed > 0; {
		if err := <-answers; err == nil {
			needed--
		} else if reasons = append(reasons, err.Error()); len(reasons) > len(peers)/2 {
			return fmt.Errorf("too few other nodes find the archived run, so check that all have the same archive, and have it mounted (%s)",
				strings.Join(reasons, "; "))
		}
	}
	return nil
}

func (ar *archiver) askToFind(ctx context.Context, peer *pb.Member, info run.Info) error {
	err := ar.set.node.peers.Do(ctx, peer, rpc.Call{Type: typeFind, Request: append(varint.Append(nil, uint64(ar.set.id)), info.Name()...)})
	if err != nil {
		return fmt.Errorf("node %d: %v", peer.GetId(), err) //nolint:errorlint // a peer's refusal is a problem here
	}
	return nil
}

// find checks that this node can open a run's object.
func (ar *archiver) find(ctx context.Context, info run.Info) error {
	_, err := run.Open(info, ar.object(ctx, info, oneStream))
	return err
}

// claimArchive has a node with no peers, which can ask nobody whether they see its uploads, make sure of the archive before the first.
func (ar *archiver) claimArchive(archived catalog.Runs) error {
	if len(archived) > 0 || len(ar.set.peers()) > 0 {
		return nil
	}
	return ar.set.node.archive.Claim()
}

// checkDestination fails if a run might be uploaded to another place than the cluster's archive.
func (ar *archiver) checkDestination(ctx context.Context, r catalog.Run, archived catalog.Runs) error {
	if len(ar.set.peers()) == 0 || len(archived) > 0 {
		// A run with no events has nothing to lose. It may be the one that replaces the only object, which was lost.
		if err := ar.set.node.archive.CheckPresent(); err != nil || r.Events == 0 {
			return err
		}
	}
	return ar.checkSameArchive(ctx, archived)
}

// checkSameArchive fails if the archive holds none of the committed runs. That guards a node with no peers to ask.
func (ar *archiver) checkSameArchive(ctx context.Context, archived catalog.Runs) error {
	if len(archived) == 0 || ar.find(ctx, archived[len(archived)-1].Info) == nil {
		return nil
	}
	names, err := ar.set.node.archive.List(ctx)
	if err == nil && !slices.ContainsFunc(archived, func(a catalog.Run) bool { return slices.Contains(names, ar.objectName(a.Info)) }) {
		err = errors.New("the archive holds none of the runs that were moved there: check that it is the right one, and is mounted")
	}
	return err
}
