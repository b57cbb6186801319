package nodesim

import (
	"bytes"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/locator"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// useLocators has every two archived runs get a locator. In two runs of three, a node keeps few of their indexes or none.
func (w *world) useLocators(o *storage.Options) {
	o.Locators = locator.Options{LeafRuns: 2, ListEvery: 1500 * time.Millisecond}
	o.IndexCache = pick[int64](newDice(w.seed, "index cache"), 0, 1, 24<<10)
}

// locatorOf returns the name of a locator's object without its set, and a name for the locator in the whole archive.
func locatorOf(file string) (name, whole string, ok bool) {
	if rest, ok := strings.CutPrefix(path.Base(file), "index-"); ok {
		_, name, _ = strings.Cut(rest, "-")
		whole, _, _ = strings.Cut(rest, ".")
	}
	return name, whole, name != ""
}

// indexCopyOf returns the run of whose index a file is the second copy.
func indexCopyOf(file string) (catalog.Run, bool) {
	if stem, ok := strings.CutSuffix(file, archiver.IndexCopyExt); ok {
		return parseObject(stem + ".run")
	}
	return catalog.Run{}, false
}

// watchLocators is called before an erasure. What it returns is called after that, and fails if any object is left of a
// locator that names a run with an erased event, or a copy of such a run's index.
func (w *world) watchLocators() (check func()) {
	var before *disk.Mem
	w.locked(func() { before = w.archive.Clone() })
	dirty := w.runsWithTrimmed(before)
	return func() {
		var after *disk.Mem
		w.locked(func() { after = w.archive.Clone() })
		after.Crash() // a removal that is not synced does not count
		stale := map[string]string{}
		for _, archive := range []*disk.Mem{before, after} {
			for _, file := range archive.Files() {
				name, whole, _ := locatorOf(file)
				head, _ := disk.ReadFile(archive, file) // what cannot be read is lost
				for _, r := range locator.RunsIn(name, head) {
					if dirty[r] {
						stale[whole] = r.Name()
					}
				}
			}
		}
		for _, file := range after.Files() {
			if r, isCopy := indexCopyOf(file); isCopy && dirty[r.Info] && strings.Contains(file, "@"+w.cluster.id) {
				w.failf("erasure: the archive still has %s", file)
			}
			if _, whole, _ := locatorOf(file); stale[whole] != "" && strings.Contains(file, "@"+w.cluster.id) {
				w.failf("erasure: the archive still has %s, which was made from %s", file, stale[whole])
			}
		}
	}
}

// runsWithTrimmed returns the objects' runs that have an event which is known to be trimmed.
func (w *world) runsWithTrimmed(archive *disk.Mem) map[run.Info]bool {
	trimmed, dirty := w.ledger.bounds(), map[run.Info]bool{}
	for _, file := range archive.Files() {
		r, _ := parseObject(file)
		object, _ := disk.ReadFile(archive, file) // then it does not open
		index, err := run.Open(r.Info, bytes.NewReader(object))
		if err != nil {
			continue
		}
		spans := index.Seek(bytes.NewReader(object), 0, 0)
		for spans.Next() && !dirty[r.Info] {
			if spans.Span().Trimmed {
				continue
			} else if events, err := spans.Events(); err == nil {
				shard, _, _ := bytes.Cut(events[0].Data, []byte(" "))
				dirty[r.Info] = seq(events[0].Seq) < trimmed[string(shard)].gone
			}
		}
		spans.Close()
	}
	return dirty
}

// holdsNothing reports whether a file is an evicted index, whose object cannot be opened anywhere in the archive.
func (m mount) holdsNothing(name string) bool {
	r, ok := catalog.ParseFile(path.Base(name))
	if !ok || !r.Archived {
		return false
	} else if file, err := disk.ReadFile(m.drive.Mem, name); err != nil || len(file) > 0 {
		return false
	}
	archive := m.p.w.archive.Mem
	return !slices.ContainsFunc(archive.Files(), func(name string) bool {
		if o, _ := parseObject(name); o.Info != r.Info {
			return false
		}
		object, _ := disk.ReadFile(archive, name) // then it does not open
		_, err := run.Open(r.Info, bytes.NewReader(object))
		return err == nil
	})
}
