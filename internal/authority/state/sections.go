package state

import "github.com/driftproof/driftproof/internal/version"

// sections end a snapshot's head, in this order. Each is there from a version of the cluster on, so a machine must
// keep nothing in one before it has that version.
var sections = []struct {
	since uint8
	write func(*Machine, []byte) []byte
	read  func(*Machine, *decoder)
}{
	{version.V4, (*Machine).appendNotes, (*Machine).readNotes},
	{version.V5, (*Machine).appendEpochs, (*Machine).readEpochs},
	{version.V5, (*Machine).appendDeletions, (*Machine).readDeletions},
	{version.V5, (*Machine).appendPlaces, (*Machine).readPlaces},
	{version.V5, (*Machine).appendPlacement, (*Machine).readPlacement},
	{version.V5, (*Machine).appendInboxes, (*Machine).readInboxes},
	{version.V5, (*Machine).appendWeights, (*Machine).readWeights},
	{version.V5, (*Machine).appendResizes, (*Machine).readResizes},
	{version.V5, (*Machine).appendStreamCounts, (*Machine).readStreamCounts},
	{version.V6, (*Machine).appendRunningSums, (*Machine).readRunningSums},
	{version.V6, (*Machine).appendRestoredEpochs, (*Machine).readRestoredEpochs},
	{version.V6, (*Machine).appendResizePauses, (*Machine).readResizePauses},
	{version.V6, (*Machine).appendListedLosses, (*Machine).readListedLosses},
	{version.V7, (*Machine).appendGroupMoves, (*Machine).readGroupMoves},
	{version.V7, (*Machine).appendLastPublishes, (*Machine).readLastPublishes},
	{version.V7, (*Machine).appendRefiling, (*Machine).readRefiling},
	{version.V7, (*Machine).appendSoughtInboxes, (*Machine).readSoughtInboxes},
}

func (m *Machine) appendSections(b []byte) []byte {
	for _, s := range sections {
		if m.version >= s.since {
			b = s.write(m, b)
		}
	}
	return b
}

func (m *Machine) readSections(d *decoder) {
	for _, s := range sections {
		if d.version >= s.since {
			s.read(m, d)
		}
	}
}
