package window

// arena is the memory of one sort.
type arena struct {
	data    []byte
	appends []counted
	// keys holds stream<<32 | the number of the append.
	keys, spare []uint64
	mapped      bool
}

// Less than mapFrom bytes of events are sorted on the heap.
const mapFrom = 8 << 20

// spareArena holds those of the last large sorts, since memory that is new costs more to touch than to fill.
// There are never more than were once in use together.
var spareArena = make(chan arena, 8)

func newArena(bytes, appends int) arena {
	if bytes < mapFrom {
		return arena{data: make([]byte, 0, bytes), appends: make([]counted, 0, appends), keys: make([]uint64, 0, appends), spare: make([]uint64, 0, appends)}
	}
	select {
	case a := <-spareArena:
		if cap(a.data) >= bytes && cap(a.appends) >= appends {
			return arena{a.data[:0], a.appends[:0], a.keys[:0], a.spare[:0], true}
		}
		a.free()
	default:
	}
	bytes, appends = 2*bytes, 2*appends+1 // pages that are not touched cost nothing
	return arena{reserve[byte](bytes)[:0], reserve[counted](appends)[:0], reserve[uint64](appends)[:0], reserve[uint64](appends)[:0], true}
}

func (a arena) recycle() {
	if !a.mapped {
		return
	}
	select {
	case spareArena <- a:
	default:
		a.free()
	}
}

func (a arena) free() {
	unreserve(a.data[:cap(a.data)])
	unreserve(a.appends[:cap(a.appends)])
	unreserve(a.keys[:cap(a.keys)])
	unreserve(a.spare[:cap(a.spare)])
}

// FreeSpare gives back the memory that is kept for later sorts.
func FreeSpare() {
	for {
		select {
		case a := <-spareArena:
			a.free()
		default:
			return
		}
	}
}
