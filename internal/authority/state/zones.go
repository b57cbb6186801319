package state

import (
	"cmp"
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/zone"
)

// Placement returns where the nodes were last seen, and where the leader should be. It may be nil, and must not be changed.
func (ts *setTable) Placement() *pb.Placement { return ts.placement }

func (m *Machine) preferCommand(key uint64, given []string) adminCommand {
	names, err := zone.ParseList(given)
	if err != nil {
		err = invalid("%v", err)
	}
	err = cmp.Or(m.Authorize(key, pb.Role_ROLE_ADMIN, ""), err)
	return adminCommand{kind: "prefer-zones", name: "",
		confirm:   func() (*pb.Response, error) { return nil, err },
		overrides: func() bool { return err == nil },
		run: func() (*pb.Response, error) {
			if err == nil {
				m.placement = &pb.Placement{Preferred: names, Nodes: m.placement.GetNodes()}
			}
			return nil, err
		}}
}

func (ts *setTable) appendPlacement(b []byte) []byte {
	coded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(ts.placement) // its text was checked when the entry was parsed
	return append(binary.AppendUvarint(b, uint64(len(coded))), coded...)
}

func (ld *loader) readPlacement() {
	if coded := ld.from.bytes(large); len(coded) > 0 {
		ld.placement = new(pb.Placement)
		ld.from.require(proto.Unmarshal(coded, ld.placement) == nil, "the nodes' zones cannot be parsed")
	}
}
