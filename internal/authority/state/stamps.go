package state

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A copy of an administrative command can arrive at any time: a door that was paused or cut off
// delivers it long after its caller has had an answer elsewhere. So the caller first takes a stamp from
// the log, and commands about one subject count in the order of their stamps, not of their arrival.
// See journal/late-commands.md.

// maxSubjects bounds the subjects whose stamps are remembered.
const maxSubjects = 1 << 14

type stampBook struct {
	issued uint64
	// forgotten is the highest stamp that was dropped from latest. It stands for every subject that is not there.
	forgotten uint64
	latest    []*pb.Stamps // sorted by subject; the messages are immutable
}

func compareSubjects(a, b *pb.Stamps) int { return cmp.Compare(a.GetSubject(), b.GetSubject()) }

func (b *stampBook) about(kind string, name any) *pb.Stamps {
	hash := sha256.Sum256(fmt.Append(nil, kind, " ", name))
	unknown := &pb.Stamps{Subject: binary.LittleEndian.Uint64(hash[:]), Decided: b.forgotten}
	if i, found := slices.BinarySearchFunc(b.latest, unknown, compareSubjects); found {
		return b.latest[i]
	}
	return unknown
}

func (b *stampBook) record(s *pb.Stamps) {
	i, found := slices.BinarySearchFunc(b.latest, s, compareSubjects)
	if b.latest = slices.Replace(b.latest, i, i+one(found), s); len(b.latest) <= maxSubjects {
		return
	}
	stamps := make([]uint64, len(b.latest))
	for i, s := range b.latest {
		stamps[i] = s.GetDecided()
	}
	slices.Sort(stamps)
	b.forgotten = max(b.forgotten, stamps[len(stamps)/2])
	b.latest = slices.DeleteFunc(b.latest, func(s *pb.Stamps) bool { return s.GetDecided() <= b.forgotten })
}

func (b *stampBook) check(stamp uint64) error {
	if stamp > b.issued {
		return invalid("this cluster never gave out the stamp %d: take one with Stamp", stamp)
	}
	return nil
}

func superseded() error {
	return pb.Errorf(pb.Code_CODE_SUPERSEDED, "this copy of the command came after its own answer or after a later command, and changed nothing: "+
		"if it is still wanted, send it with a new stamp")
}

// needsStamp refuses a command whose stamp the door took. That stamp says when the command arrived, and not when it was sent.
func needsStamp(why string) error {
	return pb.Errorf(pb.Code_CODE_REFUSED, "%s, and with no stamp it could be a late copy of an earlier one: "+
		"call Stamp, and send its number in the Driftproof-Stamp header", why)
}

func (m *Machine) takeStamp(key uint64) (*pb.Response, error) {
	if _, err := m.useKey(key, pb.Role_ROLE_ADMIN); err != nil {
		return nil, err
	}
	m.stamps.issued++
	return &pb.Response{Body: &pb.Response_Stamp{Stamp: &pb.StampResponse{Stamp: m.stamps.issued}}, RecoveryFloor: m.epochs.Last().GetTokenFloor()}, nil
}

// adminCommand is an administrative command, as far as its order is concerned.
type adminCommand struct {
	// kind and name are its subject.
	kind string
	name any
	run  func() (*pb.Response, error)
	// confirm, if set, answers a copy that is no later than a command that was accepted. It changes
	// nothing: the copy counts as having come just before that command, which replaced what it set.
	confirm func() (*pb.Response, error)
	// repeatable says that running the command again after it was accepted never changes anything. Only
	// its refusal is remembered then, so that a late copy cannot do what its caller was told was refused.
	repeatable bool
	// overrides, if set, says whether the command would replace what an earlier one about its subject has decided.
	overrides func() bool

	// The rest counts from version 4 on.

	// follows, if set, is another subject whose commands this one could undo. marks is one that it also decides.
	follows, marks *subject
	// content, if set, stands for the command's exact words. It is remembered if the command is refused, since a
	// copy with no stamp can be told by nothing else.
	content *subject
	// partOf, if set, names the pool of which the command changes a part. A deletion or a shrinking may have replaced that part.
	partOf string
}

type subject struct {
	kind string
	name any
}

// decided returns the latest stamp about a subject, or 0 for nil.
func (b *stampBook) decided(s *subject) uint64 {
	if s == nil {
		return 0
	}
	return b.about(s.kind, s.name).GetDecided()
}

// decide notes a stamp for a subject, which may be nil.
func (b *stampBook) decide(s *subject, stamp uint64) {
	if s != nil {
		last := b.about(s.kind, s.name)
		b.record(&pb.Stamps{Subject: last.GetSubject(), Decided: max(stamp, last.GetDecided())})
	}
}

// inOrder runs an administrative command unless it is late or a repeat. Those of entry version 1 have no stamp.
func (m *Machine) inOrder(r *pb.Request, c adminCommand) (*pb.Response, error) {
	stamp := r.GetStamp()
	if stamp == 0 || m.key(r.GetKeyId()).GetRole() != pb.Role_ROLE_ADMIN {
		return c.run() // without the role it changes nothing
	}
	if err := m.stamps.check(stamp); err != nil {
		return nil, err
	}
	// A client answers superseded with a new stamp, but these commands' numbers may now belong to other events.
	if floor := m.epochs.Last().GetTokenFloor(); floor != 0 && wire.NamesNumber(r) && m.has(lapsedTrims) {
		if stamp <= floor {
			return nil, wire.Lapsed()
		} else if r.GetStampedByDoor() {
			return nil, needsStamp("a recovery may have given this command's number to another event")
		}
	}
	if !m.has(strictStamps) {
		c.follows, c.marks, c.content = nil, nil, nil
	}
	last := m.stamps.about(c.kind, c.name)
	decided := max(last.GetDecided(), m.stamps.decided(c.follows))
	if c.partOf != "" && m.has(partsFollowPools) {
		decided = max(decided, m.stamps.decided(&subject{poolDeletion, c.partOf}), m.stamps.decided(&subject{poolShrinking, c.partOf}))
	}
	mayBeLate := r.GetStampedByDoor() && decided != 0
	switch {
	case stamp <= last.GetAccepted() && c.confirm != nil:
		return c.confirm()
	case stamp <= decided:
		return nil, superseded()
	case mayBeLate && c.overrides != nil && c.overrides():
		return nil, needsStamp("this would override the last such command")
	// Counting what is forgotten as refused would end all trims and revokes that have no stamp.
	case mayBeLate && m.stamps.decided(c.content) > m.stamps.forgotten:
		return nil, needsStamp("the same command was refused before")
	}
	response, err := c.run()
	outcome := &pb.Stamps{Subject: last.GetSubject(), Decided: stamp, Accepted: last.GetAccepted()}
	switch {
	case err == nil && !c.repeatable:
		// What may be a late copy has replaced nothing, so an earlier stamp's command must not count as replaced by it.
		if !mayBeLate || !m.has(strictStamps) {
			outcome.Accepted = stamp
		}
		m.stamps.record(outcome)
		m.stamps.decide(c.marks, stamp)
	case err != nil && pb.CodeOf(err) != pb.Code_CODE_DENIED: // a key must not hold up commands beyond its reach
		m.stamps.record(outcome)
		if pb.CodeOf(err) != pb.Code_CODE_SUPERSEDED { // which asks for the same command again
			m.stamps.decide(c.content, stamp)
		}
	}
	return response, err
}

// administer applies an administrative command.
func (m *Machine) administer(r *pb.Request) (*pb.Response, error) {
	var c adminCommand
	switch key := r.GetKeyId(); b := r.GetBody().(type) {
	case *pb.Request_PutRetention:
		c = m.ruleCommand(r)
	case *pb.Request_PutPool:
		c = adminCommand{kind: "pool", name: b.PutPool.GetName(),
			run:       func() (*pb.Response, error) { return m.putPool(key, b.PutPool) },
			confirm:   func() (*pb.Response, error) { return m.confirmPool(key, b.PutPool) },
			overrides: func() bool { return m.changesSettings(key, b.PutPool) || m.undoesDeletion(key, b.PutPool) }}
	case *pb.Request_ShrinkPool:
		c = m.dropCommand(poolShrinking, key, b.ShrinkPool.GetName(), b.ShrinkPool.GetShards())
	case *pb.Request_DeletePool:
		c = m.deleteCommand(key, b.DeletePool)
	case *pb.Request_SplitGroup:
		c = m.splitCommand(key, b.SplitGroup)
	case *pb.Request_SetPoolState:
		c = adminCommand{kind: "pool-state", name: b.SetPoolState.GetName(), follows: &subject{poolDeletion, b.SetPoolState.GetName()},
			run:       func() (*pb.Response, error) { return m.setPoolState(key, b.SetPoolState, true) },
			confirm:   func() (*pb.Response, error) { return m.setPoolState(key, b.SetPoolState, false) },
			overrides: func() bool { return m.changesState(key, b.SetPoolState) }}
		c.repeatable = b.SetPoolState.GetForResize() // it does not replace an operator's command that it has overtaken
	case *pb.Request_Seek:
		c = adminCommand{kind: seekKind, name: b.Seek.GetName(), partOf: m.poolSought(b.Seek.GetName()),
			run:       func() (*pb.Response, error) { return nil, m.seek(key, b.Seek, true) },
			confirm:   func() (*pb.Response, error) { return nil, m.seek(key, b.Seek, false) },
			overrides: func() bool { return m.seek(key, b.Seek, false) == nil }}
		c.follows, c.marks = m.orderInGroup(b.Seek.GetName())
	case *pb.Request_Skip:
		c = adminCommand{kind: "skip", name: skipSubject(b.Skip), partOf: b.Skip.GetGroup(),
			run:       func() (*pb.Response, error) { return nil, m.skip(key, b.Skip, true) },
			confirm:   func() (*pb.Response, error) { return nil, m.skip(key, b.Skip, false) },
			overrides: func() bool { return m.skip(key, b.Skip, false) == nil }}
		c.follows, c.marks = orderAsPartOf(b.Skip.GetGroup())
	case *pb.Request_PreferZones:
		c = m.preferCommand(key, b.PreferZones.GetPreferred())
	case *pb.Request_Reopen:
		c = adminCommand{kind: "reopen", name: "", confirm: func() (*pb.Response, error) { return nil, m.Authorize(key, pb.Role_ROLE_ADMIN, "") },
			run: func() (*pb.Response, error) { return nil, m.reopen(key, b.Reopen) }}
	case *pb.Request_Trim:
		c = adminCommand{kind: "trim", name: b.Trim.GetShard(), repeatable: true,
			content: &subject{"trim-before", fmt.Sprint(b.Trim.GetBefore(), " ", b.Trim.GetShard())},
			run:     func() (*pb.Response, error) { return m.trimByName(r) }}
		if b.Trim.GetForce() { // it is no copy of one that was refused for a reader's sake
			c.content.kind = "forced-trim-before"
		}
	case *pb.Request_Revoke:
		c = adminCommand{kind: "revoke", name: b.Revoke.GetShard(), repeatable: true,
			content: &subject{"revoke-token", fmt.Sprint(b.Revoke.GetToken(), " ", b.Revoke.GetShard())},
			run:     func() (*pb.Response, error) { return nil, m.revokeByName(key, b.Revoke) }}
	case *pb.Request_CreateKey:
		c = adminCommand{kind: "create-key", name: b.CreateKey.GetPrefix() + "\x00" + b.CreateKey.GetName(),
			run: func() (*pb.Response, error) { return m.createKey(key, b.CreateKey) }}
	case *pb.Request_ChangeSet:
		// A later command need not undo an earlier one, so one that comes late is not confirmed, and its caller sends it again.
		c = adminCommand{kind: "sets", name: "",
			run:       func() (*pb.Response, error) { return nil, m.changeSet(key, b.ChangeSet) },
			overrides: func() bool { return m.Authorize(key, pb.Role_ROLE_ADMIN, "") == nil && m.mayUndo(b.ChangeSet) }}
	case *pb.Request_LimitKey:
		c = m.limitCommand(key, b.LimitKey)
	case *pb.Request_RevokeKey:
		c = adminCommand{kind: "revoke-key", name: b.RevokeKey.GetId(), repeatable: true, content: &subject{"revoke-key", b.RevokeKey.GetId()},
			run: func() (*pb.Response, error) { return nil, m.revokeKey(key, b.RevokeKey.GetId()) }}
	}
	return m.inOrder(r, c)
}

// memberTurn lets the leader act on a member request. Consensus does the work, which may take several
// tries, so one stamp keeps the turn until its request is over or a later one comes.
func (m *Machine) memberTurn(key, stamp uint64, over bool) error {
	if err := cmp.Or(m.Authorize(key, pb.Role_ROLE_ADMIN, ""), m.stamps.check(stamp)); err != nil {
		return err
	}
	last := m.stamps.about("members", "")
	if stamp == 0 || stamp < last.GetDecided() || stamp == last.GetDecided() && stamp != last.GetAccepted() {
		return superseded()
	}
	turn := &pb.Stamps{Subject: last.GetSubject(), Decided: stamp}
	if !over {
		turn.Accepted = stamp
	}
	m.stamps.record(turn)
	return nil
}
