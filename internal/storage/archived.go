package storage

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/driftproof/driftproof/internal/net/rpc"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/varint"
)

func newPlaces(cfg *Config) (*archiver.Places, error) {
	setting := cfg.Archive
	if cfg.Bucket != nil {
		setting = cmp.Or(setting, "archive")
	}
	return archiver.NewPlaces(archiver.PlacesConfig{Setting: setting, Bucket: cfg.Bucket, Open: cfg.OpenBucket, FS: cfg.FS, Clock: cfg.Clock})
}

// Archive returns what the node knows of where the archive is.
func (n *Node) Archive() *archiver.Places { return n.archive }

// FindClaim implements Host.
func (n *Node) FindClaim(ctx context.Context, at *pb.ArchivePlace) (string, error) {
	var archivers []*archiver.Archiver
	n.mu.RLock()
	for _, s := range n.sets {
		if s.layout.Load().state != nil && !s.unlisted.Load() {
			archivers = append(archivers, s.archiver)
		}
	}
	n.mu.RUnlock()
	return n.archive.FindClaim(ctx, at, archivers)
}

func (n *Node) serveFindClaim(ctx context.Context, request []byte) ([]byte, error) {
	at := new(pb.ArchivePlace)
	if err := wire.ParseMessage(request, at); err != nil {
		return nil, err
	}
	address, err := n.FindClaim(ctx, at)
	return []byte(address), err
}

// FindClaim implements Host.
func (r *Remote) FindClaim(ctx context.Context, at *pb.ArchivePlace) (address string, _ error) {
	err := r.do(ctx, rpc.Call{Type: typeFindClaim, Request: wire.AppendMessage(nil, at), Result: func(b []byte) error {
		address = strings.ToValidUTF8(string(b), "?")
		return nil
	}})
	return address, err
}

// archivedSet is what a set shows to its archiver. It implements archiver.Set.
type archivedSet struct{ s *set }

func newArchiver(s *set, marker uint64) *archiver.Archiver {
	return archiver.New(archiver.Config{Set: archivedSet{s}, ID: s.id, Catalog: s.catalog, Marker: marker, Clock: s.cfg.Clock,
		Places: s.node.archive, KeepLocal: s.cfg.KeepLocal, ScrubPause: s.cfg.ScrubPause})
}

func (a archivedSet) Ledger() (*pb.SetState, bool) {
	l := a.s.layout.Load()
	return l.state, l.chain.Current
}

func (a archivedSet) Attempt(ctx context.Context, job func() error) error {
	return a.s.attempt(ctx, func(*layout) error { return job() })
}

func (a archivedSet) Allow(fact func(*pb.SetState) bool) error {
	return a.s.allow(func(l *layout) bool { return fact(l.state) })
}

func (a archivedSet) ServiceMilli() int64                   { return a.s.serviceTime() }
func (a archivedSet) Runs() catalog.Runs                    { return a.s.runs() }
func (a archivedSet) Settled() catalog.Runs                 { return a.s.settled() }
func (a archivedSet) Learn(c run.Cut)                       { a.s.learn(c) }
func (a archivedSet) Suspect(failed *run.Error)             { a.s.repairer.Suspect(failed) }
func (a archivedSet) AllowErasure(index uint64) error       { return a.s.allowErasure(index) }
func (a archivedSet) Install(d ...*catalog.Draft) error     { return a.s.install(d...) }
func (a archivedSet) IsClean(index uint64, r run.Info) bool { return a.s.erasure.isClean(index, r) }
func (a archivedSet) HasRoom(bytes int64) bool              { return a.s.hasRoomBeside(nil, bytes+Reserve) }
func (a archivedSet) MayShare(index uint64, r catalog.Run) bool {
	return a.s.erasure.mayShare(index, r)
}
func (a archivedSet) Peers() []*pb.Member       { return a.s.peers() }
func (a archivedSet) ReportArchiving(err error) { _ = a.s.problems.report(archiving, err) }
func (a archivedSet) ReportFetching(err error)  { _ = a.s.problems.report(fetching, err) }

func (a archivedSet) AskToFind(ctx context.Context, peer *pb.Member, info run.Info) error {
	return a.askAbout(ctx, peer, rpc.Call{Type: typeFind}, info)
}

func (a archivedSet) AskIfLost(ctx context.Context, peer *pb.Member, info run.Info) error {
	return a.askAbout(ctx, peer, rpc.Call{Type: typeCheckLost}, info)
}

func (a archivedSet) askAbout(ctx context.Context, peer *pb.Member, call rpc.Call, info run.Info) error {
	call.Request = append(varint.Append(nil, uint64(a.s.id)), info.Name()...)
	if err := a.s.node.peers.Do(ctx, peer, call); err != nil {
		return fmt.Errorf("node %d: %v", peer.GetId(), err) //nolint:errorlint // a peer's refusal is a problem here
	}
	return nil
}

func (a archivedSet) AskErased(ctx context.Context, peer *pb.Member) (uint64, error) {
	_, list, err := a.s.ask(ctx, peer, new(pb.ListRuns))
	return list.GetErasedDisks(), err
}
