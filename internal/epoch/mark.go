package epoch

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/driftproof/driftproof/internal/pb"
)

// AnyMark is given by a caller who knows that its number is of the present history.
const AnyMark = "any"

// FormatMark writes a mark as readers and backups keep it: the epoch, the index and the lineage, with hyphens between.
func FormatMark(m *pb.LogMark) string {
	return fmt.Sprintf("%016x-%d-%08x", m.GetEpoch(), m.GetIndex(), m.GetLineage())
}

// ParseMark reads exactly what FormatMark writes, so a mark that was cut short is refused.
func ParseMark(text string) (_ *pb.LogMark, ok bool) {
	fields := strings.SplitN(text, "-", 3)
	if len(fields) != 3 {
		return nil, false
	}
	id, _ := strconv.ParseUint(fields[0], 16, 64) // writing the mark again shows whether it was read
	index, _ := strconv.ParseUint(fields[1], 10, 64)
	lineage, _ := strconv.ParseUint(fields[2], 16, 32)
	m := &pb.LogMark{Epoch: id, Index: index, Lineage: uint32(lineage)}
	return m, FormatMark(m) == text
}

// MarkOfRequest reads the mark of a read or a trim, and returns nil if it has none. AnyMark is that of the empty log, which every history keeps.
func MarkOfRequest(text string) (*pb.LogMark, error) {
	if text == "" {
		return nil, nil
	} else if text == AnyMark {
		return &pb.LogMark{}, nil
	} else if mark, ok := ParseMark(text); ok {
		return mark, nil
	}
	return nil, pb.Errorf(pb.Code_CODE_INVALID, "%.60q is not a mark that a read gave out: pass one unchanged, or none", text)
}

// Founding names the chain's first epoch, or is 0.
func (c Chain) Founding() uint64 {
	if len(c) == 0 {
		return 0
	}
	return c[0].GetId()
}

// FoundedAfter reports whether the chain is of a cluster that was founded anew since a client learnt a Founding.
// One that begins with a recovery is not: the disks that were vouched for may date from before the first epoch.
func (c Chain) FoundedAfter(founding uint64) bool {
	return founding != 0 && len(c) > 0 && !c.Has(founding) && !IsRecovery(c[0])
}
