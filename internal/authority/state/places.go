package state

import (
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

// ArchivePlaces returns where the archive is and has been, or nil if none was ever attached. The caller must not change it.
func (ts *setTable) ArchivePlaces() *pb.ArchivePlaces { return ts.places }

// addPlaces takes what the leader has found. It undoes nothing, so a late or repeated copy is harmless.
func (m *Machine) addPlaces(news *pb.ArchivePlaces) {
	m.places = sets.MergePlaces(m.places, news.GetPlaces()...)
	for _, l := range m.ledgers {
		m.editState(l, func(*pb.SetState) {}) // so that its nodes are told
	}
}

func (ts *setTable) appendPlaces(b []byte) []byte {
	coded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(ts.places) // its text was checked when the entry was parsed
	return append(binary.AppendUvarint(b, uint64(len(coded))), coded...)
}

func (ld *loader) readPlaces() {
	read := new(pb.ArchivePlaces)
	ld.from.require(proto.Unmarshal(ld.from.bytes(large), read) == nil, "the archive's places cannot be parsed")
	ld.places = sets.MergePlaces(nil, read.GetPlaces()...)
}
