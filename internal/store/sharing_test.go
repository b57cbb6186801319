package store

import (
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/store/archive"
)

// mountable is a path at which there is either the share, or an empty folder of the server's own.
type mountable struct{ archive.Bucket }

func TestARunStaysUntilOthersFindItsObject(t *testing.T) {
	h, r, share := newHistory(1, 40), new(record), archive.Folder{FS: newMem(9)}
	mount := &mountable{archive.Folder{FS: newMem(8)}}
	follower := newNode(t, h, newMem(2), withBucket(share))
	leader := newNode(t, h, newMem(1), withBucket(mount), follower)
	h.grow(400)
	leader.settle()
	follower.settle()
	for range 2 {
		if leader.tryArchive(r, true) == nil || len(r.runs) > 0 || !strings.Contains(leader.Stats().Problem, "mounted") {
			t.Fatalf("the ledger has %v, and the problem is %q", r.runs, leader.Stats().Problem)
		}
	}
	r.runs = []string{leader.catalog.Runs()[0].Name()}
	if leader.tryArchive(r, false) == nil || leader.countRuns(isArchived) > 0 {
		t.Fatal("a server dropped a committed run whose object only it can find")
	}

	// A leader that still has that run puts it where it belongs.
	mount.Bucket = share
	must(t, leader.tryArchive(r, true))
	must(t, follower.tryArchive(r, false))
	for _, n := range []*node{leader, follower} {
		if n.check(); n.countRuns(isDue) > 0 {
			t.Errorf("a server is left with %v", n.catalog.Runs())
		}
	}
}

func TestALoneServerNoticesThatItsArchiveIsGone(t *testing.T) {
	h, r, mount := newHistory(1, 40), new(record), &mountable{archive.Folder{FS: newMem(9)}}
	n := newNode(t, h, newMem(1), withBucket(mount))
	h.grow(300)
	n.settle()
	must(t, n.tryArchive(r, true))
	before := n.countRuns(isArchived)
	mount.Bucket = archive.Folder{FS: newMem(8)}
	h.grow(300)
	n.settle()
	if err := n.tryArchive(r, true); err == nil || n.countRuns(isArchived) != before || len(r.runs) != before {
		t.Errorf("%d runs were archived, and now %v are (%v)", before, r.runs, err)
	}
}
