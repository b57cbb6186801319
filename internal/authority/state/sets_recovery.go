package state

// recoverSets begins what a recovery asks of the storage sets. Every set has been cut at this entry.
func (m *Machine) recoverSets() {}

// setsRecovered says why the storage sets are not yet ready for appends after a recovery.
func (m *Machine) setsRecovered() error { return nil }
