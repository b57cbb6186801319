package consensus

import (
	"errors"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/varint"
)

// Every write to the log carries the memberships, the roster and the history, as wal.State.Extra:
//
//	version u8, a roster and a history as messages hold them, pb.Memberships
//
// Version 2 has no history, and is written until there is one. Version 1 is pb.Memberships alone. No protobuf message
// begins with a byte below 8.
const (
	extraVersion  = 3
	firstProtoTag = 8
)

// extra is what was last coded.
type extra struct {
	roster      Roster
	history     *pb.History
	memberships *pb.Memberships
	coded       string
}

// codedExtra returns what the next write carries. So a start need not read the log to find the members,
// and a server whose snapshot is damaged still knows whom to ask for another.
func (w *writer) codedExtra(c *Core) string {
	e := &w.extra
	if !e.roster.equal(c.incarnations.Roster) || e.history != c.history.durable || e.memberships.GetBase() != c.log.base.index || !slices.Equal(e.memberships.GetChanges(), c.log.memberships) {
		e.roster, e.memberships = c.incarnations.Roster, &pb.Memberships{Changes: slices.Clone(c.log.memberships), Base: c.log.base.index}
		b := e.roster.appendTo([]byte{extraVersion - 1})
		if e.history = c.history.durable; e.history != nil {
			b = appendHistory(b, e.history)
			b[0] = extraVersion
		}
		e.coded = string(wire.AppendMessage(b, e.memberships))
	}
	return e.coded
}

func parseExtra(coded string) (e extra, _ error) {
	r := varint.Reader{Rest: []byte(coded)}
	if coded != "" && coded[0] < firstProtoTag {
		version := r.Next()
		if version < 2 || version > extraVersion {
			return e, fmt.Errorf("the log's state has format version %d, and this program reads up to %d: run the release that wrote it", version, extraVersion)
		}
		if e.roster = readRoster(&r); version == extraVersion {
			e.history = readHistory(&r)
		}
		if r.Bad {
			return e, errors.New("the log's table of incarnations or of epochs is malformed")
		}
	}
	e.memberships = new(pb.Memberships)
	if err := wire.ParseMessage(r.Rest, e.memberships); err != nil {
		return e, fmt.Errorf("the log's changes of membership: %w", err)
	}
	return e, nil
}
