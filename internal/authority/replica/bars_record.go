package replica

import (
	"encoding/binary"
	"io"
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// recordedBars is the record's list of barred holders, each as a u64. The roster goes back with a disk once the witness is gone,
// and a recovery must admit no revoked certificate again. So the server puts them back in the roster, which takes them to the
// others. Damage can only add a holder that does not exist, or lose one.
type recordedBars struct {
	mu      sync.Mutex
	holders []uint64 // replaced and never changed
	// loaded says that holders has those of the file. Only the goroutine that saves uses it.
	loaded  bool
	unsaved wake.Bell
	recall  func(holder uint64)
}

func (r *Replica) keepRecordedBars() *recordedBars {
	b := &recordedBars{unsaved: wake.NewBell(), recall: r.node.RecallBar}
	if r.cfg.Record == nil {
		return b
	}
	if b.load(r.cfg.Record) != nil {
		b.unsaved.Ring()
	}
	r.node.Keep("barred certificates", b.unsaved, func() error { return b.save(r.cfg.Record) })
	return b
}

func (b *recordedBars) load(record disk.FS) error {
	coded, err := disk.ReadIfPresent(record, consensus.BarredName)
	if err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.holders, b.loaded = slices.Clone(b.holders), true
	for ; len(coded) >= 8; coded = coded[8:] {
		b.holders = append(b.holders, binary.LittleEndian.Uint64(coded))
	}
	return nil
}

// save never replaces a file that it has not read.
func (b *recordedBars) save(record disk.FS) error {
	if !b.loaded {
		if err := b.load(record); err != nil {
			return err
		}
	}
	b.mu.Lock()
	holders := b.holders
	b.mu.Unlock()
	return disk.Replace(record, consensus.BarredName, func(w io.Writer) error { return binary.Write(w, binary.LittleEndian, holders) })
}

// update adds the roster's bars, drops those of nodes that are in use again, and returns the list.
func (b *recordedBars) update(barred []uint64, isListed func(uint64) bool) []uint64 {
	b.mu.Lock()
	now := slices.DeleteFunc(slices.Concat(b.holders, barred), isListed)
	slices.Sort(now)
	if now = slices.Compact(now); !slices.Equal(now, b.holders) {
		b.holders = now
		b.unsaved.Ring()
	}
	b.mu.Unlock()
	for _, holder := range now {
		if !slices.Contains(barred, holder) {
			b.recall(holder)
		}
	}
	return now
}
