package consensus

import (
	"hash/crc32"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// A torn slot was never acknowledged, and a damaged one may have been. A disk writes a sector whole or not at all, so a torn
// slot has only sectors that were once written, and zeros. From cluster version 8, each sector shows that by itself:
//
//	the next 508 bytes of the slot, CRC-32C of those u32
//
// Before that only the first does, by the checksums of the witness's lines. Slots can also be lost with no trace, if the file
// is zeroed or cut. So once one has been synced, the first byte of the copy's unused third line says that slots follow.
// Earlier releases ignore that byte. Each copy clears it, but for the short one of a halt, which no slot follows.
const (
	sectorSize, sectorRoom = 512, 508
	slotRoom               = redoSlot / sectorSize * sectorRoom
	slotsFollowAt          = witnessSize
)

func (a *ackedFile) saveRedo(r *redo) error {
	// The file may be another one than before, and what a torn slot leaves must be of its own layout.
	if a.head == nil || a.sectored != r.sectored {
		if err := a.saveCopy(&r.before, true); err != nil {
			return err
		}
		a.sectored = r.sectored
	}
	if a.slots == 1 { // it is synced with the slot
		if _, err := a.file.WriteAt([]byte{1}, slotsFollowAt); err != nil {
			return err
		}
	}
	a.buffer = r.code(a.buffer)
	b := a.buffer
	if r.sectored {
		a.sectors = appendSectors(a.sectors[:0], b)
		b = a.sectors
	}
	err := a.write(b, redoAt+a.slot*redoSlot)
	if err == nil {
		a.slot, a.slots = 1-a.slot, a.slots+1
	}
	return err
}

func appendSectors(b, slot []byte) []byte {
	for part := range slices.Chunk(slot, sectorRoom) {
		b = append(append(b, part...), make([]byte, sectorRoom-len(part))...)
		b = le.AppendUint32(b, crc32.Checksum(b[len(b)-sectorRoom:], castagnoli))
	}
	return b
}

func isSoundSector(b []byte) bool {
	return len(b) >= sectorSize && le.Uint32(b[sectorRoom:]) == crc32.Checksum(b[:sectorRoom], castagnoli)
}

func isBlankSector(b []byte) bool {
	return !slices.ContainsFunc(b[:min(len(b), sectorSize)], func(c byte) bool { return c != 0 })
}

// readSlot returns nil for a slot that is blank, torn or damaged.
func readSlot(b []byte) (_ *redo, damaged bool) {
	if isBlankSector(b) {
		return nil, false
	} else if len(b) < redoHeader {
		return nil, true
	}
	size := int(le.Uint32(b[4:]))
	if !isSoundSector(b) {
		r, before := parseRedo(b), parseWitness(b[9:redoHeader])
		return r, r == nil && (b[8] != redoVersion || before == nil || !before.epoch.known || size <= sectorSize || size > redoSlot)
	}
	var slot []byte
	for sector := range slices.Chunk(b, sectorSize) {
		if len(slot) >= size {
			break
		}
		damaged = damaged || !isSoundSector(sector) && !isBlankSector(sector)
		slot = append(slot, sector[:min(len(sector), sectorRoom)]...)
	}
	if r := parseRedo(slot); r != nil {
		return r, false
	}
	return nil, damaged
}

// latestRedo returns the latest slot that counts, or nil. It also returns wire.ErrGarbled if a later one may have been lost.
func latestRedo(file []byte, copied *witnessRecord) (latest *redo, _ error) {
	since, blank, damaged := copied.Mark, false, false
	for at := redoAt; at < redoAt+2*redoSlot; at += redoSlot {
		b := file[min(at, len(file)):min(at+redoSlot, len(file))]
		r, bad := readSlot(b)
		if blank, damaged = blank || isBlankSector(b), damaged || bad; r != nil && r.before.Run == since.Run && r.before.Writes >= since.Writes {
			latest, since = r, r.before.Mark
		}
	}
	switch {
	case damaged,
		latest == nil && copied.Run != 0 && len(file) > slotsFollowAt && file[slotsFollowAt] != 0,
		latest != nil && blank && latest.before.last != copied.last: // it is not the first since the copy, so both have been synced
		return latest, wire.ErrGarbled
	}
	return latest, nil
}
