package storage

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/net/rpc"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/salvage"
	"github.com/driftproof/driftproof/internal/varint"
)

// All nodes of a set must store the same stand-ins, so each can read the others' abandoned runs.

const kindAbandoned = "abandoned"

func (s *set) abandonedWithEvents() (catalog.Runs, error) {
	runs, err := s.catalog.Abandoned()
	return slices.DeleteFunc(runs, func(r catalog.Run) bool { return r.Archived || r.Events == 0 }), err
}

func (v salvagedSet) Abandoned(ctx context.Context, peer *pb.Member) (all []salvage.Abandoned, _ error) {
	s := v.s
	if peer != nil {
		err := s.node.peers.Do(ctx, peer, rpc.Call{Type: typeListAbandoned, Request: varint.Append(nil, uint64(s.id)), Result: func(files []byte) error {
			for file := range strings.FieldsSeq(string(files)) {
				if r, ok := catalog.ParseFile(file); ok {
					all = append(all, salvage.Abandoned{Info: r.Info, File: s.node.blobs.ReaderAt(ctx, peer, fmt.Sprintf("%s/%d/%s", kindAbandoned, s.id, file))})
				}
			}
			return nil
		}})
		return all, err
	}
	runs, err := s.abandonedWithEvents()
	for _, r := range runs {
		file, release, err := s.catalog.OpenAbandoned(r)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, release)
		all = append(all, salvage.Abandoned{Info: r.Info, File: file})
	}
	return all, err
}

func (n *Node) serveListAbandoned(request []byte) (files []byte, _ error) {
	r := varint.Reader{Rest: request}
	s, err := n.serving(wire.SetID(r.Next()))
	if err != nil {
		return nil, err
	}
	runs, err := s.abandonedWithEvents()
	for _, in := range runs {
		files = fmt.Appendln(files, in.File())
	}
	return files, err
}

func (n *Node) openAbandoned(_ context.Context, path string) (*io.SectionReader, func(), error) {
	var id wire.SetID
	var file string
	_, _ = fmt.Sscanf(path, "%d/%s", &id, &file) // or else the name does not parse
	r, ok := catalog.ParseFile(file)
	if !ok {
		return nil, nil, fmt.Errorf("%q names no run", path)
	}
	s, err := n.serving(id)
	if err != nil {
		return nil, nil, err
	}
	return s.catalog.OpenAbandoned(r)
}
