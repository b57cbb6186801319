package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// A recovery must outdo the tokens and outwait the leases of a history that it may not have. So a server keeps the latest
// token floor and the longest lease beside its record of the members, where they outlast an old or empty data folder.
// A copy beside the witness outlasts an old record.
//
//	version u8, CRC-32 of the rest u32, a pb.Recovery
const (
	rememberedName    = "recovery"
	rememberedVersion = 1
	rememberedHeader  = 5
	rememberRetry     = 10 * time.Second
)

// readRemembered returns nil if there is no file.
func readRemembered(folder disk.FS) (*pb.Recovery, error) {
	b, err := disk.ReadFile(folder, rememberedName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if len(b) < rememberedHeader || b[0] != rememberedVersion || binary.LittleEndian.Uint32(b[1:]) != crc32.ChecksumIEEE(b[rememberedHeader:]) {
		return nil, wire.ErrGarbled
	}
	r := new(pb.Recovery)
	return r, wire.ParseMessage(b[rememberedHeader:], r)
}

func writeRemembered(folder disk.FS, r *pb.Recovery) error {
	if err := folder.MkdirAll("."); err != nil {
		return err
	}
	b := wire.AppendMessage([]byte{rememberedVersion, 0, 0, 0, 0}, r)
	binary.LittleEndian.PutUint32(b[1:], crc32.ChecksumIEEE(b[rememberedHeader:]))
	return disk.Replace(folder, rememberedName, func(w io.Writer) error {
		_, err := w.Write(b)
		return err
	})
}

// loadRemembered must come before the first entry is applied.
func (r *Replica) loadRemembered() error {
	r.epochs.witnessed, _ = readRemembered(r.cfg.Witness) // or else it is as after a reboot
	defer r.epochs.unsaved.Ring()
	if r.cfg.Record == nil {
		return nil
	}
	remembered, err := readRemembered(r.cfg.Record)
	if err != nil && !errors.Is(err, wire.ErrGarbled) && r.epochs.witnessed == nil { // the server would soon write over the only copy
		return fmt.Errorf("the record of tokens and leases cannot be read: %w: start the server again once it can", err)
	} else if err != nil {
		r.cfg.Logger.Warn("cannot read the record of tokens and leases, so a vouch must rely on the other servers' records", "err", err)
		return nil
	}
	r.epochs.remembered.Store(remembered)
	return nil
}

// remember follows each apply, and needs r.mu. An old state lowers nothing, but a later recovery has the last word on leases.
func (r *Replica) remember(m *state.Machine) {
	last := r.epochs.remembered.Load()
	floor, lease := uint64(m.RecoveryFloor()), uint32(m.LongestLease().Milliseconds())
	if floor > last.GetTokenFloor() || floor == last.GetTokenFloor() && lease > last.GetKnownLeaseMs() {
		r.epochs.remembered.Store(&pb.Recovery{TokenFloor: floor, KnownLeaseMs: lease})
		r.epochs.unsaved.Ring()
	}
}

// recalled returns all that this server knows of tokens and leases, or nil. The copy beside the witness may be of an earlier cluster
// with the same id, so it can only make a recovery more careful, and never halts the cluster.
func (r *Replica) recalled() *pb.Recovery {
	remembered := r.epochs.remembered.Load()
	if remembered.GetTokenFloor() > r.epochs.witnessed.GetTokenFloor() {
		return remembered
	}
	return epoch.Merge(remembered, r.epochs.witnessed)
}

// anyLease stands for the memory of a server that may have granted a lease which nobody remembers.
var anyLease = &pb.Recovery{KnownLeaseMs: uint32(wire.MaxLease.Milliseconds())}

// recalledForVouch also allows for what this server may have forgotten. Only the witness cannot have gone back, and a halt shows that all else has.
func (r *Replica) recalledForVouch() *pb.Recovery {
	forgetful := r.epochs.halt.unwitnessed.Load() && r.epochs.halt.unproven.Load()
	_, _ = r.view(func(m *state.Machine) error {
		// A folder that was only founded needs no witness to start, though it may be an old image.
		forgetful = forgetful || m.Halted() != nil || len(m.Epochs()) == 0 && r.epochs.witnessed == nil
		return nil
	})
	if forgetful {
		return epoch.Merge(r.recalled(), anyLease)
	}
	return r.recalled()
}

func (r *Replica) keepRemembered() {
	for r.epochs.unsaved.Wait(r.ctx) {
		remembered := r.epochs.remembered.Load()
		if remembered == nil {
			continue
		}
		err := writeRemembered(r.cfg.Witness, r.recalled())
		if r.cfg.Record != nil {
			err = errors.Join(err, writeRemembered(r.cfg.Record, remembered))
		}
		if err != nil {
			r.cfg.Logger.Error("cannot write the record of tokens and leases", "err", err)
			_ = clock.Sleep(r.ctx, r.cfg.Clock, rememberRetry)
			r.epochs.unsaved.Ring()
		}
	}
}
