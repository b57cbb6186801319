package replica

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"sync/atomic"
	"testing"

	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/run"
)

func (r *rig) backUp(w io.Writer) error {
	return r.Backup(r.ctx, func(ctx context.Context, req *pb.Request) error {
		_, err := r.door.Call(ctx, r.root, req)
		return err
	}, backup.Request{}, w)
}

func (h bentHistory) Export(ctx context.Context, after storage.Tip, at storage.At, first func(wire.ShardID) wire.Seq, add func(func(io.Writer) (run.Info, error)) error) error {
	err := h.beforeRead(ctx, 0)
	if err == nil {
		return h.History.Export(ctx, after, at, first, add)
	} else if !errors.Is(err, errAfterOneRun) {
		return err
	}
	return h.History.Export(ctx, after, at, first, func(write func(io.Writer) (run.Info, error)) error { return cmp.Or(add(write), err) })
}

var errAfterOneRun = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "it has given one run")

func TestABackupAsksAgainForAsLongAsItGetsFurther(t *testing.T) {
	r := startAlone(t)
	l := r.acquire("a")
	for seq := range wire.Seq(exportRounds + 2) {
		r.append(l, seq+1, "x")
		must(0, r.backUp(io.Discard)) // which ends a run
	}
	r.bent.Store(&bentHistory{beforeRead: func(context.Context, wire.Seq) error { return errAfterOneRun }})
	var file bytes.Buffer
	must(0, r.backUp(&file))
	must(backup.Check(&file))
}

func TestABackupAsksAgainWhenANodeDoesNotBegin(t *testing.T) {
	r := startAlone(t)
	r.append(r.acquire("a"), 1, "x")
	var asked atomic.Bool
	r.bent.Store(&bentHistory{beforeRead: func(ctx context.Context, _ wire.Seq) error {
		if !asked.Swap(true) {
			<-ctx.Done()
		}
		return ctx.Err()
	}})
	var file bytes.Buffer
	must(0, r.backUp(&file))
	must(backup.Check(&file))
}

func TestAServerStopsThoughABackupsReaderHasStalled(t *testing.T) {
	r := startAlone(t)
	l, noise := r.acquire("a"), make([]byte, wire.MaxEventBytes)
	for seq := range wire.Seq(16) {
		must(rand.Read(noise))
		r.append(l, seq+1, string(noise))
	}
	reader, w := io.Pipe()
	defer reader.Close()
	go func() { _ = w.CloseWithError(r.backUp(w)) }()
	must(io.CopyN(io.Discard, reader, 2<<20))
	must(reader.Read(make([]byte, 1))) // so a write is under way
	stopped := make(chan error, 1)
	go func() { stopped <- r.Stop() }()
	select {
	case err := <-stopped:
		must(0, err)
	case <-r.ctx.Done():
		t.Fatal("it waits for the reader")
	}
	if _, err := io.Copy(io.Discard, reader); err == nil {
		t.Error("the backup that was broken off ended with no error")
	}
}

func TestASecondNodeMayBeginTheExportOfABackupThatWasCancelled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	e := &export{ready: make(chan struct{})}
	for range 2 {
		if err := e.awaitTurn(ctx); err == nil {
			t.Error("it has a turn that nobody gave it")
		}
	}
}
