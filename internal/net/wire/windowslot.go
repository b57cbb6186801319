package wire

// WindowSlot tells apart the appends that a client has unanswered as datagrams. It is from 1 to LastWindowSlot, or 0 for an append
// on the connection, and stands in bits 26 to 30 of the append's tag. A door thus says in a few bytes which of them it still holds.
type WindowSlot uint8

// WindowSlots is a set of them.
type WindowSlots uint32

const (
	// LastWindowSlot is the highest.
	LastWindowSlot = 31
	// WindowSlotBits are those of a tag that hold its slot.
	WindowSlotBits  = LastWindowSlot << windowSlotShift
	windowSlotShift = 26
)

// WindowSlotOf returns the slot in a tag.
func WindowSlotOf(tag uint32) WindowSlot { return WindowSlot(tag & WindowSlotBits >> windowSlotShift) }

// Tag returns the slot as it stands in a tag.
func (s WindowSlot) Tag() uint32 { return uint32(s) << windowSlotShift }

// Bit returns the set that has only this slot.
func (s WindowSlot) Bit() WindowSlots { return 1 << s }
