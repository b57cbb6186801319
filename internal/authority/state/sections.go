package state

import "github.com/driftproof/driftproof/internal/version"

// sections end a snapshot's head, in this order. Each is there from a version of the cluster on, so a machine must
// keep nothing in one before it has that version.
var sections = []struct {
	since uint8
	write func(*Machine, []byte) []byte
	read  func(*loader)
}{
	{version.V4, (*Machine).appendNotes, (*loader).readNotes},
	{version.V5, (*Machine).appendEpochs, (*loader).readEpochs},
	{version.V5, (*Machine).appendDeletions, (*loader).readDeletions},
	{version.V5, (*Machine).appendPlaces, (*loader).readPlaces},
	{version.V5, (*Machine).appendPlacement, (*loader).readPlacement},
	{version.V5, (*Machine).appendInboxes, (*loader).readInboxes},
	{version.V5, (*Machine).appendWeights, (*loader).readWeights},
	{version.V5, (*Machine).appendResizes, (*loader).readResizes},
	{version.V5, (*Machine).appendStreamCounts, (*loader).readStreamCounts},
	{version.V6, (*Machine).appendRunningSums, (*loader).readRunningSums},
	{version.V6, (*Machine).appendRestoredEpochs, (*loader).readRestoredEpochs},
	{version.V6, (*Machine).appendResizePauses, (*loader).readResizePauses},
	{version.V6, (*Machine).appendListedLosses, (*loader).readListedLosses},
	{version.V7, (*Machine).appendGroupMoves, (*loader).readGroupMoves},
	{version.V7, (*Machine).appendLastPublishes, (*loader).readLastPublishes},
	{version.V7, (*Machine).appendRefiling, (*loader).readRefiling},
	{version.V7, (*Machine).appendSoughtInboxes, (*loader).readSoughtInboxes},
	{version.V7, (*Machine).appendWaitingSince, (*loader).readWaitingSince},
	{version.V8, (*Machine).appendLastCalls, (*loader).readLastCalls},
	{version.V8, (*Machine).appendSnapshotStreams, (*loader).readSnapshotStreams},
	{version.V8, (*Machine).appendForkEnds, (*loader).readForkEnds},
	{version.V8, (*Machine).appendSoughtBlocks, (*loader).readSoughtBlocks},
	{version.V8, (*Machine).appendSeeks, (*loader).readSeeks},
	{version.V8, (*Machine).appendExcuses, (*loader).readExcuses},
}

func (m *Machine) appendSections(b []byte) []byte {
	for _, s := range sections {
		if m.version >= s.since {
			b = s.write(m, b)
		}
	}
	return b
}

func (ld *loader) readSections() {
	for _, s := range sections {
		if ld.from.version >= s.since {
			s.read(ld)
		}
	}
}
