package server_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/storage/run"
)

func indexCopyOf(object string) string { return strings.TrimSuffix(object, ".run") + ".index-copy" }

// flipBit changes one bit of a file while the nodes are stopped, and returns a test of whether that has been undone.
func (c *historyCluster) flipBit(name string, at func(sound []byte) int64) (mended func() bool) {
	sound, err := os.ReadFile(name)
	c.check(err)
	damaged := slices.Clone(sound)
	damaged[at(sound)] ^= 1
	c.whileStopped(func(*local.Node) { c.check(os.WriteFile(name, damaged, 0o600)) })
	return func() bool {
		now, _ := os.ReadFile(name) // or else it is not mended
		return bytes.Equal(now, sound)
	}
}

func firstPage(object []byte) int64 {
	info, _ := run.Identify(object)
	index, _ := run.Open(info, bytes.NewReader(object)) // it is sound
	return index.IndexOffset()
}

func lastByte(file []byte) int64 { return int64(len(file) - 1) }

func TestADamagedIndexThatAllNodesHaveEvictedCostsNoEvent(t *testing.T) {
	for place, at := range map[string]func([]byte) int64{"page": firstPage, "footer": lastByte} {
		t.Run(place, func(t *testing.T) {
			dir := t.TempDir()
			c, objects := withEvictedIndexes(t, newBucket(t, dir), 3)
			mended := c.flipBit(filepath.Join(dir, "test", objects[1]), at)
			c.readBack()
			c.until("the object is mended", mended)
			c.until("the indexes are evicted again", func() bool { return !slices.ContainsFunc(c.holders, c.hasIndex) })
			c.until("all is sound", func() bool { return len(c.verify().Problems) == 0 })
			c.readBack()
		})
	}
}

func TestNoLossIsListedForADamagedIndexThatNoReadHasMet(t *testing.T) {
	dir := t.TempDir()
	c, objects := withEvictedIndexes(t, newBucket(t, dir), 3)
	mended := c.flipBit(filepath.Join(dir, "test", objects[1]), lastByte)
	c.until("the search ends", func() bool {
		loss, err := c.client.Admin().FindLoss(c.ctx)
		if loss.Streams > 0 {
			t.Fatalf("it would give up %v", loss.Lost)
		}
		return err == nil
	})
	c.until("the object is mended", mended)
	c.readBack()
}

func TestAMoveTakesAnObjectWhoseDamagedIndexNoReadHasMet(t *testing.T) {
	c, from, _, _ := startWithSettledArchive(t)
	c.evictEverywhere()
	c.flipBit(slices.DeleteFunc(c.objectsAt(from), func(name string) bool { return strings.Contains(name, "-0e-") })[1], firstPage)
	to := t.TempDir()
	c.until("the move begins", func() bool { _, err := c.client.Admin().MoveArchive(c.ctx, to); return err == nil })
	c.check(c.client.Admin().Erase(c.ctx))
	c.until("the move has ended", func() bool { return len(c.archive().Left) == 0 })
	c.readBack()
}

func TestAVerificationMendsTheCopyOfAnIndex(t *testing.T) {
	dir := t.TempDir()
	c, objects := withEvictedIndexes(t, newBucket(t, dir), 3)
	mended := c.flipBit(filepath.Join(dir, "test", indexCopyOf(objects[1])), lastByte)
	c.until("all is sound", func() bool { return len(c.verify().Problems) == 0 })
	if !mended() {
		t.Error("the copy is still damaged")
	}
}

// indexCopiesAt returns the base names of those at an address.
func (c *historyCluster) indexCopiesAt(address string) (names []string) {
	paths, err := filepath.Glob(filepath.Join(address, "*", "*.index-copy"))
	c.check(err)
	for _, path := range paths {
		names = append(names, filepath.Base(path))
	}
	return names
}

func TestAMoveTakesTheCopiesOfIndexesAlongAndAnErasureRemovesThem(t *testing.T) {
	c, from, _, _ := startWithSettledArchive(t)
	c.evictEverywhere()
	copies, to := c.indexCopiesAt(from), t.TempDir()
	_, err := c.client.Admin().MoveArchive(c.ctx, to)
	c.check(err)
	c.until("the move has ended", func() bool { return len(c.archive().Left) == 0 })
	if len(copies) == 0 || len(c.indexCopiesAt(from)) > 0 || !slices.Equal(c.indexCopiesAt(to), copies) {
		t.Fatalf("of %v, the old address has %v and the new one %v", copies, c.indexCopiesAt(from), c.indexCopiesAt(to))
	}
	c.eraseFirstStream()
	// An object that has no event of that stream is not rewritten, and keeps its copy.
	left, rewritten := c.indexCopiesAt(to), 0
	for _, name := range copies {
		stays := slices.ContainsFunc(c.objectsAt(to), func(object string) bool { return indexCopyOf(filepath.Base(object)) == name })
		if !stays {
			rewritten++
		}
		if slices.Contains(left, name) != stays {
			t.Errorf("%s is left: %v, and its object is left: %v", name, !stays, stays)
		}
	}
	if rewritten == 0 {
		t.Error("the erasure has rewritten no object")
	}
	for _, name := range c.objectsAt(to) {
		if c.hasEventOf(streamName(0), name) {
			t.Errorf("%s has erased events, and so its copy tells of them", name)
		}
	}
}

func (c *historyCluster) hasEventOf(stream, object string) bool {
	data, err := os.ReadFile(object)
	c.check(err)
	info, _ := run.Identify(data)
	index, err := run.Open(info, bytes.NewReader(data))
	c.check(err)
	spans := index.Seek(bytes.NewReader(data), 0, 0)
	defer spans.Close()
	for spans.Next() {
		if spans.Span().Trimmed {
			continue
		}
		events, err := spans.Events()
		if c.check(err); bytes.HasPrefix(events[0].Data, []byte(stream)) {
			return true
		}
	}
	c.check(spans.Err())
	return false
}
