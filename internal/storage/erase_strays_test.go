package storage

import (
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// tryEraseArchive does some rounds of an erasure that may be stuck, and reports whether it has ended.
func (n *node) tryEraseArchive(r *record) bool {
	index := n.voter.erasure.GetIndex()
	for range 5 {
		n.poll()
		_ = n.tidy(Trims{First: n.history.first, Streams: len(n.history.streams), Erase: index, Lead: true}) // the node reports it
		_ = n.tryArchive(r, true)
	}
	return n.report().GetArchiveErased() == index
}

func TestAnErasureNeverSaysToDeleteWhatMayBeTheLastCopy(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*disk.Mem, string) error{
		"missing": (*disk.Mem).Remove,
		"damaged": func(m *disk.Mem, object string) error { return m.Corrupt(object, 10, 1) },
	} {
		n, objects, r := withArchivedRuns(t)
		n.eraseDiskFirst()
		n.eraseArchive(r)
		parts := n.runs()[:2]
		straddler := run.Info{Extent: parts.Joined(parts[0].Level + 1), Events: 5, Bytes: 900}
		straddler.Through, straddler.Digest = n.history.last()+100, 7
		must(t, disk.Replace(objects, n.archiver.ObjectName(straddler), func(io.Writer) error { return nil }))
		must(t, harm(objects, n.archiver.ObjectName(parts[1].Info)))
		if err := n.archiver.EndErasure(t.Context(), n.voter.erasure.GetIndex(), n.history.first); err == nil || !strings.Contains(err.Error(), "accept-loss") {
			t.Errorf("with the second object %s, the erasure gave %v", name, err)
		}
	}
}

// The lost history has trimmed half of the streams, and has written the objects again without them.
func TestAnErasureCommitsNoObjectThatLacksKeptEvents(t *testing.T) {
	t.Parallel()
	for _, sameErasure := range []bool{true, false} {
		lost, rewritten, r := withArchivedRuns(t)
		n, objects, kept := withArchivedRuns(t)
		before := objects.Files()
		if n.eraseDiskFirst(); sameErasure {
			lost.eraseDiskFirst()
			lost.eraseArchive(r)
			before = rewritten.Files()
		}
		for id := range wire.ShardID(len(lost.history.streams) / 2) {
			lost.history.trim(id, lost.history.streams[id].next())
		}
		lost.apply()
		lost.reclaim(true)
		must(t, lost.tryArchive(r, true))
		strays := slices.DeleteFunc(objectsIn(rewritten), func(name string) bool { return slices.Contains(before, name) })
		for _, name := range strays {
			file, err := disk.ReadFile(rewritten, name)
			must(t, err)
			must(t, disk.Replace(objects, name, func(w io.Writer) error { _, err := w.Write(file); return err }))
		}
		// If they have none of the erased events, they may stay.
		if ended := n.tryEraseArchive(kept); len(strays) == 0 || ended != sameErasure || !ended && !strings.Contains(n.problem(), "given up: delete it") {
			t.Errorf("with the same erasure: %v, and the strays %v, it has ended: %v (%s)", sameErasure, strays, ended, n.problem())
		}
		n.check()
	}
}
