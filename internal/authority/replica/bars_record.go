package replica

import (
	"encoding/binary"
	"io"
	"slices"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// The roster goes back with a disk once the witness is gone, and a recovery must admit no revoked certificate again. So the
// record lists the barred holders too, each as a u64. Damage can only add a holder that does not exist, or lose one.
const recordedBarsName = "barred"

// recordedBars is that list. Its server puts them back in the roster, which takes them to the others.
type recordedBars struct {
	holders atomic.Pointer[[]uint64]
	unsaved wake.Bell
	recall  func(holder uint64)
}

func (r *Replica) keepRecordedBars() *recordedBars {
	b := &recordedBars{unsaved: wake.NewBell(), recall: r.node.RecallBar}
	var holders []uint64
	if b.holders.Store(&holders); r.cfg.Record == nil {
		return b
	}
	coded, err := disk.ReadIfPresent(r.cfg.Record, recordedBarsName)
	if err != nil {
		r.cfg.Logger.Warn("cannot read the record of barred certificates, so it is left as it is", "err", err)
		return b
	}
	for ; len(coded) >= 8; coded = coded[8:] {
		holders = append(holders, binary.LittleEndian.Uint64(coded))
	}
	r.tasks.Go(func() {
		for b.unsaved.Wait(r.ctx) {
			if err := b.save(r.cfg.Record); err != nil {
				r.cfg.Logger.Error("cannot write the record of barred certificates", "err", err)
				_ = clock.Sleep(r.ctx, r.cfg.Clock, rememberRetry)
				b.unsaved.Ring()
			}
		}
	})
	return b
}

func (b *recordedBars) save(record disk.FS) error {
	if err := record.MkdirAll("."); err != nil {
		return err
	}
	return disk.Replace(record, recordedBarsName, func(w io.Writer) error { return binary.Write(w, binary.LittleEndian, *b.holders.Load()) })
}

// update adds the roster's bars, drops those of nodes that are in use again, and returns the list.
func (b *recordedBars) update(barred []uint64, isListed func(uint64) bool) []uint64 {
	was := *b.holders.Load()
	now := slices.DeleteFunc(slices.Concat(was, barred), isListed)
	slices.Sort(now)
	if now = slices.Compact(now); !slices.Equal(now, was) {
		b.holders.Store(&now)
		b.unsaved.Ring()
	}
	for _, holder := range now {
		if !slices.Contains(barred, holder) {
			b.recall(holder)
		}
	}
	return now
}
