package state

// RootKey returns a key that may do everything, for a command that the leader gives by itself. There always is one.
func (kr *keyring) RootKey() uint64 {
	for _, k := range kr.keys {
		if isRoot(k) {
			return k.GetId()
		}
	}
	return anyone.GetId()
}
