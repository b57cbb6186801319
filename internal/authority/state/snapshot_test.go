package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// TestSnapshotIgnoresLaterEntries keeps snapshots open, several at a time, while every sort of record changes.
func TestSnapshotIgnoresLaterEntries(t *testing.T) {
	f := startFleet(t, 1500, 12_000)
	type open struct {
		*Snapshot
		got, want []byte
	}
	var snapshots []*open
	finished := 0
	for step := range 400 {
		if step%7 == 0 {
			snapshots = append(snapshots, &open{Snapshot: f.m.BeginSnapshot(), want: snapshotOf(f.m)})
		}
		f.disturb(step)
		if step%10 == 0 {
			f.sealAll()
		}
		snapshots = slices.DeleteFunc(snapshots, func(s *open) bool {
			chunk, done := s.Next(nil)
			if s.got = append(s.got, chunk...); done {
				finished++
				if !bytes.Equal(s.got, s.want) {
					t.Fatalf("step %d: a snapshot shows what happened after it began", step)
				}
			}
			return done
		})
		if step%50 == 0 {
			f.twin = reload(t, snapshotOf(f.m))
		}
	}
	for _, s := range snapshots {
		s.Abort()
	}
	if finished < 40 || len(f.m.snapshots) != 0 {
		t.Errorf("%d snapshots finished, and %d are still open", finished, len(f.m.snapshots))
	}
	if own := snapshotOf(f.m); !bytes.Equal(own, snapshotOf(f.twin)) || bytes.Equal(own, snapshotOf(New(nil))) {
		t.Error("snapshots do not tell equal states from others")
	}
}

func (f *fleet) disturb(step int) {
	var appends []wire.Append
	for range 200 {
		id := wire.ShardID(f.random.IntN(f.m.Shards()))
		sh := f.m.shard(id)
		appends = append(appends, wire.Append{Secret: f.m.writers[sh.holder].bound, Shard: id, Token: sh.token, Seq: sh.last + 1, Count: 1,
			Cursor: bytes.Repeat([]byte{byte(step)}, 1+f.random.IntN(wire.MaxCursorBytes))})
	}
	f.apply(bundleEntry(appends...))
	some := func() *worker { return f.workers[f.random.IntN(len(f.workers))] }
	for range 10 {
		if w := some(); !w.ended {
			w.counter++
			f.must(&pb.AcquireRequest{Session: w.id, Counter: w.counter, Wait: true, Shards: []string{fmt.Sprint("s", f.random.IntN(200))}})
		}
	}
	name := f.m.name(appends[0].Shard)
	f.do(request(&pb.RevokeRequest{Shard: name, Token: uint64(appends[0].Token)}), request(&pb.TrimRequest{Shard: name, Before: 2}),
		request(&pb.RetentionRule{Name: name, MaxBytes: 1}), request(&pb.CloseSessionRequest{Session: some().id}),
		request(&pb.ArchiveChange{Add: []*pb.ArchivedRun{{Name: fmt.Sprint(step)}}, Remove: []string{fmt.Sprint(step - 5)}}))
	some().silent = true
	f.join(2, 0)
	f.run(100 * time.Millisecond)
}

// seedSnapshots returns the states in which the stories end, and one with everything in flight.
func seedSnapshots(tb testing.TB) (snapshots [][]byte) {
	files, _ := filepath.Glob("testdata/stories/*.txt")
	for _, file := range files {
		script, err := os.ReadFile(file)
		if err != nil {
			tb.Fatal(err)
		}
		snapshots = append(snapshots, snapshotOf(tell(tb, string(script)).m))
	}
	w := newWorld(tb, 1, map[string]int{})
	w.run(1000)
	return append(snapshots, snapshotOf(w.m))
}

func TestLoadRefusesDamage(t *testing.T) {
	for _, good := range seedSnapshots(t) {
		for i := range good {
			want := wire.ErrGarbled
			if _, err := Load(bytes.NewReader(good[:i])); !errors.Is(err, want) {
				t.Fatalf("cut at %d: %v", i, err)
			}
			bad := bytes.Clone(good)
			if bad[i] ^= 1 << rand.N(8); i == len(snapshotMagic) && (bad[i] == 0 || bad[i] > snapshotVersion) {
				want = wire.ErrVersion
			}
			if _, err := Load(bytes.NewReader(bad)); !errors.Is(err, want) {
				t.Fatalf("byte %d changed from %x to %x: %v", i, good[i], bad[i], err)
			}
		}
		r := bytes.NewReader(append(good, "more"...))
		if _, err := Load(r); err != nil || r.Len() != len("more") {
			t.Fatalf("Load left %d bytes unread: %v", r.Len(), err)
		}
	}
}

const snapshotPrefix = len(snapshotMagic) + 1 + blockHeader

// FuzzSnapshotAndEntry loads a block whose checksum is right, and applies an entry to it. Whatever
// Load accepts must go on to work without a panic.
func FuzzSnapshotAndEntry(f *testing.F) {
	id := &pb.Session{Secret: 1, Opened: 1}
	entries := [][]byte{
		bundleEntry(wire.Append{Secret: 1, Token: 1, Seq: 1, Count: 1, Cursor: []byte("c")}),
		wire.CommandsEntry(wire.KindCommands, 0, request(&pb.OpenSessionRequest{Secret: 9, LeaseMs: 1000}), request(&pb.RenewRequest{Session: id, Number: 9}),
			request(&pb.AcquireRequest{Session: id, Counter: 2, Shards: []string{"s", "p/1"}}), request(&pb.JoinPoolRequest{Session: id, Counter: 3, Pool: "p"}),
			request(&pb.ReleaseRequest{Session: id, Counter: 4, Leases: []*pb.LeaseRef{{Token: 1}}}), request(&pb.CloseSessionRequest{Session: id})),
		wire.CommandsEntry(wire.KindCommands, 0, request(&pb.PoolSpec{Name: "p", Shards: 50}), request(&pb.RevokeRequest{Shard: "p/1", Token: 1}),
			request(&pb.TrimMany{ShardIds: []uint32{1}, Before: []uint64{2}}), request(&pb.RevokeKeyRequest{Id: 1}), request(&pb.ListShardsRequest{})),
	}
	for _, snapshot := range seedSnapshots(f) {
		for _, entry := range entries {
			f.Add(snapshot[snapshotPrefix:], entry)
		}
	}
	f.Fuzz(func(t *testing.T, block, entry []byte) {
		b := binary.LittleEndian.AppendUint32(append([]byte(snapshotMagic), snapshotVersion), uint32(len(block)))
		b = binary.LittleEndian.AppendUint32(b, crc32.Checksum(block, castagnoli))
		m, err := Load(bytes.NewReader(append(b, block...)))
		if err != nil {
			return
		}
		r := &rig{tb: t, m: m}
		if m.Apply(1, entry, &r.out) != nil || m.Shards() > 10_000 {
			return
		}
		var commands pb.Commands
		if e, _ := wire.ParseEntry(entry); wire.ParseMessage(e.Body, &commands) == nil {
			for _, q := range commands.Requests {
				wire.AppendMessage(nil, m.Query(q))
			}
		}
		wire.AppendMessage(nil, &pb.Responses{Responses: r.out.Responses})
		for range 60 {
			r.apply(wire.TickEntry(wire.TickCap))
			r.apply(dealEntry)
		}
		snapshotOf(m)
	})
}
