package replica

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// A recovery must outdo the tokens and outwait the leases of a history that it may not have. So a server keeps the latest
// token floor and the longest lease beside its record of the members, where they outlast an old or empty data folder.
// A copy beside the witness outlasts an old record.
//
//	version u8, CRC-32 of the rest u32, a pb.Recovery
const (
	rememberedName    = consensus.RememberedName
	rememberedVersion = 1
	rememberedHeader  = 5
)

// memory is what a server knows of the tokens and leases of any history.
type memory struct {
	// remembered is what the record should have, or nil. unsaved rings when it changes.
	remembered atomic.Pointer[pb.Recovery]
	unsaved    wake.Bell
	// witnessed is the copy of that which lay beside the witness at the start, brought up to date. It stays nil if there was none.
	witnessed atomic.Pointer[pb.Recovery]
}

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
	if r == nil {
		return nil
	}
	b := wire.AppendMessage([]byte{rememberedVersion, 0, 0, 0, 0}, r)
	binary.LittleEndian.PutUint32(b[1:], crc32.ChecksumIEEE(b[rememberedHeader:]))
	return disk.WriteFile(folder, rememberedName, b)
}

// load must come before the first entry is applied.
func (mem *memory) load(cfg *Config) error {
	mem.unsaved = wake.NewBell()
	witnessed, _ := readRemembered(cfg.Witness) // or else it is as after a reboot
	mem.witnessed.Store(witnessed)
	defer mem.unsaved.Ring()
	if cfg.Record == nil {
		return nil
	}
	remembered, err := readRemembered(cfg.Record)
	if err != nil && !errors.Is(err, wire.ErrGarbled) && witnessed == nil { // the server would soon write over the only copy
		return fmt.Errorf("the record of tokens and leases cannot be read: %w: start the server again once it can", err)
	} else if err != nil {
		cfg.Logger.Warn("cannot read the record of tokens and leases, so a vouch must rely on the other servers' records", "err", err)
		return nil
	}
	mem.remembered.Store(remembered)
	return nil
}

// note follows each apply, and needs the machine's lock.
func (mem *memory) note(m *state.Machine) {
	update := func(kept *atomic.Pointer[pb.Recovery]) {
		if next := revise(kept.Load(), m); next != nil {
			kept.Store(next)
			mem.unsaved.Ring()
		}
	}
	if update(&mem.remembered); mem.witnessed.Load() != nil {
		update(&mem.witnessed)
	}
}

// revise returns what a state makes of a memory, or nil if it changes nothing. An old state lowers nothing, but a later recovery
// has the last word on leases, and so has a later `reopen` on the hour that stood for an unknown one.
func revise(last *pb.Recovery, m *state.Machine) *pb.Recovery {
	floor, lease, asOf := uint64(m.RecoveryFloor()), uint32(m.LongestLease().Milliseconds()), m.Log().Index
	known, hour := last.GetKnownLeaseMs(), anyLease.GetKnownLeaseMs()
	unknown, later := lease == hour && m.OpensIn() > 0, asOf >= last.GetKnownAsOf()
	switch {
	case floor < last.GetTokenFloor():
		return nil
	case floor > last.GetTokenFloor():
	case lease > known && (later || !unknown):
		asOf = max(asOf, last.GetKnownAsOf())
	case known != hour, last.GetKnownAsOf() == 0, !later, unknown:
		return nil
	}
	if lease == hour && !unknown { // sessions can be opened, so it may be a real one
		asOf = 0
	}
	return &pb.Recovery{TokenFloor: floor, KnownLeaseMs: lease, KnownAsOf: asOf}
}

// recalled returns all that this server knows of tokens and leases, or nil. The copy beside the witness may be of an earlier cluster
// with the same id, so it can only make a recovery more careful, and never halts the cluster.
func (mem *memory) recalled() *pb.Recovery {
	remembered, witnessed := mem.remembered.Load(), mem.witnessed.Load()
	switch {
	case witnessed == nil, remembered.GetTokenFloor() > witnessed.GetTokenFloor():
		return remembered
	case remembered.GetTokenFloor() < witnessed.GetTokenFloor():
		return epoch.Merge(remembered, witnessed)
	case remembered.GetKnownLeaseMs() > witnessed.GetKnownLeaseMs():
		return remembered
	}
	return witnessed
}

// anyLease stands for the memory of a server that may have granted a lease which nobody remembers.
var anyLease = &pb.Recovery{KnownLeaseMs: uint32(wire.MaxLease.Milliseconds())}

// recalledForVouch also allows for what this server may have forgotten. Only the witness cannot have gone back, and a halt shows that all else has.
func (r *Replica) recalledForVouch() *pb.Recovery {
	forgetful := r.inquiry.followsReboot()
	_, _ = r.view(func(m *state.Machine) error {
		// A folder that was only founded needs no witness to start, though it may be an old image.
		forgetful = forgetful || m.Halted() != nil || len(m.Epochs()) == 0 && r.memory.witnessed.Load() == nil
		return nil
	})
	if forgetful {
		return epoch.Merge(r.memory.recalled(), anyLease)
	}
	return epoch.Merge(r.memory.recalled(), new(pb.Recovery)) // which leaves out what is only for the files
}

// keep writes each copy in a goroutine of its own, so that a record that hangs keeps nothing out of the witness.
func (mem *memory) keep(cfg *Config, node *consensus.Node) {
	unrecorded := wake.NewBell()
	if cfg.Record != nil {
		node.Keep("tokens and leases", unrecorded, func() error { return writeRemembered(cfg.Record, mem.remembered.Load()) })
	}
	node.Keep("tokens and leases beside the witness", mem.unsaved, func() error {
		unrecorded.Ring()
		return cmp.Or(cfg.Witness.MkdirAll("."), writeRemembered(cfg.Witness, mem.recalled()))
	})
}
