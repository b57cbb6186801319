package wire

import "github.com/driftproof/driftproof/internal/pb"

// Binding ties appends to the key that they were sent with, and adds no byte to a bundle. It is 64 bits
// of the key's hash, which a door works out from the key's secret and the state machine has on record,
// and which no client is ever told. It is zero in a cluster with no keys.
type Binding uint64

// BindingOf returns a key's binding.
func BindingOf(key *pb.Key) Binding {
	if hash := key.GetHash(); len(hash) >= 8 {
		return Binding(le.Uint64(hash))
	}
	return 0
}

// Bound returns a session's secret as it stands in a bundle. Under any key but the session's own it
// comes out as another number, and the append is fenced.
func (s Secret) Bound(b Binding) Secret { return s ^ Secret(b) }
