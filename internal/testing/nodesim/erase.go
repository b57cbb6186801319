package nodesim

import (
	"bytes"
	"context"
	"fmt"
	"path"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/testing/remains"
)

// erase begins an erasure during the faults, and gives it a while. No event that is kept may suffer.
func (o operator) erase() {
	o.try("erase", func(ctx context.Context) error {
		_, err := o.c.Admin().BeginErasure(ctx)
		return err
	})
	o.p.rest(o.w.stormy, o.upTo(10*time.Second))
}

// eraseAndSearch erases while a node loses its power, and then looks through every disk. The load has
// ended by then, but the network may still hold appends.
func (w *world) eraseAndSearch(d dice, c *driftproof.Client) (erased map[string]bounds) {
	ctx, trimmed := context.Background(), w.ledger.bounds()
	e, err := c.Admin().BeginErasure(ctx)
	w.must(err, "beginning an erasure")
	w.sleep(d.upTo(4 * time.Second))
	w.locked(func() {
		n := pick(d, w.cluster.nodes...)
		n.crash(d, true, func() {})
	})
	var last []string
	w.must(c.Admin().AwaitErasure(ctx, e.Index, func(waits []string) {
		if fmt.Sprint(waits) != fmt.Sprint(last) {
			w.notef("the erasure waits for %q", waits)
		}
		last = waits
	}), "awaiting an erasure")

	disks := map[string]*disk.Mem{}
	w.locked(func() {
		disks["the archive"] = w.archive.Clone()
		for _, n := range w.cluster.nodesThat(func(n *node) bool { return n.id != 0 }) {
			if disks[n.name] = n.data.Clone(); n.record != nil {
				disks["the record of "+n.name] = n.record.Clone()
			}
		}
	})
	for owner, mem := range disks {
		w.searchDisk(owner, mem, trimmed)
	}
	return trimmed
}

func (w *world) searchDisk(owner string, mem *disk.Mem, trimmed map[string]bounds) {
	mem.Crash() // a removal that is not synced does not count
	for _, name := range mem.Files() {
		file, _ := disk.ReadFile(mem, name) // what cannot be read is lost
		compressed := 0
		if _, isRun := run.Identify(file); isRun || path.Ext(name) == ".run" { // a spare is a run under another name
			compressed = len(file)
		}
		w.ledger.checkErased(name+" of "+owner, remains.Unpack(name, file), compressed, trimmed)
	}
}

// checkErased takes a file whose first so many bytes are a run's blocks, which follow decompressed. A block joins pieces of
// labels, which can spell another. So there an event counts only with its noise.
func (l *ledger) checkErased(where string, file []byte, compressed int, trimmed map[string]bounds) {
	for _, shard := range allShards {
		for at := -1; ; {
			skip := bytes.Index(file[at+1:], []byte(shard+" "))
			if at += skip + 1; skip < 0 {
				break
			}
			var t token
			var n seq
			if _, err := fmt.Sscanf(string(file[at+len(shard):min(at+len(shard)+32, len(file))]), " %d %d ", &t, &n); err != nil || n >= trimmed[shard].gone {
				continue
			}
			l.with(shard, func(s *stream) {
				if b := s.stored[n]; b != nil {
					event := b.events[n-b.first]
					if (at >= compressed || len(event) > len(label(shard, t, n))) && bytes.HasPrefix(file[at:], event[:min(len(event), 32)]) {
						l.w.failf("erasure: %s still has event %d of %s, of %d bytes, at offset %d: %q", where, n, shard, len(event), at, file[max(at-24, 0):min(at+48, len(file))])
					}
				}
			})
		}
	}
}
