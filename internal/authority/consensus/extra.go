package consensus

import (
	"errors"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/varint"
)

// Every write to the log carries the memberships and the roster, as wal.State.Extra:
//
//	version u8, a roster as messages hold it, pb.Memberships
//
// Version 1 is pb.Memberships alone. No protobuf message begins with a byte below 8.
const (
	extraVersion  = 2
	firstProtoTag = 8
)

// extra is what was last coded.
type extra struct {
	roster      Roster
	memberships *pb.Memberships
	coded       string
}

// codedExtra returns what the next write carries. So a start need not read the log to find the members,
// and a server whose snapshot is damaged still knows whom to ask for another.
func (w *writer) codedExtra(c *Core) string {
	e := &w.extra
	if !e.roster.equal(c.incarnations.Roster) || e.memberships.GetBase() != c.log.base.index || !slices.Equal(e.memberships.GetChanges(), c.log.memberships) {
		e.roster, e.memberships = c.incarnations.Roster, &pb.Memberships{Changes: slices.Clone(c.log.memberships), Base: c.log.base.index}
		e.coded = string(wire.AppendMessage(e.roster.appendTo([]byte{extraVersion}), e.memberships))
	}
	return e.coded
}

func parseExtra(coded string) (roster Roster, changes *pb.Memberships, _ error) {
	r := varint.Reader{Rest: []byte(coded)}
	if coded != "" && coded[0] < firstProtoTag {
		if version := r.Next(); version != extraVersion {
			return roster, nil, fmt.Errorf("the log's state has format version %d, and this program reads up to %d: run the release that wrote it", version, extraVersion)
		}
		if roster = readRoster(&r); r.Bad {
			return roster, nil, errors.New("the log's table of incarnations is malformed")
		}
	}
	changes = new(pb.Memberships)
	if err := wire.ParseMessage(r.Rest, changes); err != nil {
		return roster, nil, fmt.Errorf("the log's changes of membership: %w", err)
	}
	return roster, changes, nil
}
