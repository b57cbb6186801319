package storage

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/splice"
)

// A set's state is sent at each seal, and a year's archive has megabytes of names. So from version 7 on, a connection carries
// only the names that differ from those that it carried last.

// carriedNames has, by set, the names of the archived runs in the last state that one connection has carried.
type carriedNames map[uint32][]string

// shorten returns an update that says the same to the other end. It does not change the one that it is given.
func (c carriedNames) shorten(u *pb.LedgerUpdate) *pb.LedgerUpdate {
	if u.GetState() == nil {
		return u
	}
	before, names := c[u.GetSet()], u.GetState().GetArchived()
	if c[u.GetSet()] = names; len(before) == 0 {
		return u
	}
	short := shallowCopy(u, "")
	short.State = shallowCopy(u.GetState(), "archived")
	short.ArchivedSteps, short.State.Archived = splice.Diff(before, names)
	return short
}

// restore undoes shorten, in place.
func (c carriedNames) restore(u *pb.LedgerUpdate) (err error) {
	if u.GetState() == nil {
		return nil
	}
	if len(u.GetArchivedSteps()) > 0 {
		u.State.Archived, err = splice.Apply(c[u.GetSet()], u.GetArchivedSteps(), u.GetState().GetArchived())
	}
	c[u.GetSet()] = u.GetState().GetArchived()
	return err
}

func shallowCopy[M proto.Message](m M, without protoreflect.Name) M {
	copied := m.ProtoReflect().New()
	for field, value := range m.ProtoReflect().Range {
		if field.Name() != without {
			copied.Set(field, value)
		}
	}
	return copied.Interface().(M)
}
