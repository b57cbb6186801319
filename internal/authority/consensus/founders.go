package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/varint"
)

// Each founder writes its own first snapshot, and Raft takes logs with the same index and term to be equal. So servers
// tell each other what their founding decided, and ignore one that differs. A connection begins with that, and a founder
// must hear from every other before it votes, so founders that differ never elect a leader.
//
// What is compared is the present state, and not a record of the founding. That also finds the clusters that
// earlier releases let run, and a server that has copied the snapshot of an odd founder.

const (
	foundingTerm          = 1
	announceFoundingEvery = time.Second
	// A server that differs is reported for this long after it last said so.
	reportOddFor = 3 * announceFoundingEvery
)

// Settings are what a founder is given besides the members.
type Settings struct {
	// DriftPPM never changes. It is zero while there is no state.
	DriftPPM uint64
	// Keys is a digest, which never returns to an earlier value.
	Keys uint64
}

// Founded is an App whose first state depends on Settings.
type Founded interface {
	// Settings is called on the apply goroutine, after each Apply and Restore.
	Settings() Settings
}

// foundingInfo is what one server has to show of its founding.
type foundingInfo struct {
	Settings
	applied position // the entry as of which it has the Settings
	// members is a digest of the membership that entry membersIndex set.
	membersIndex, members uint64
}

func (h foundingInfo) hello(to uint64) Message {
	return Message{Kind: KindHello, To: to, Echo: h.DriftPPM, Round: h.Keys, Index: h.applied.index, LogTerm: h.applied.term, Commit: h.membersIndex, Hint: h.members}
}

func foundingInfoOf(m *Message) foundingInfo {
	return foundingInfo{Settings{m.Echo, m.Round}, m.position(), m.Commit, m.Hint}
}

// digestOf leaves out the addresses, which decide no majority.
func digestOf(members []*pb.Member) uint64 {
	var ids []byte
	for _, m := range votersOf(members) {
		ids = varint.Append(ids, m.Id)
	}
	return xxhash.Sum64(ids)
}

type founders struct {
	// settings have been the same from entry since to the last one applied.
	settings Settings
	since    uint64
	toldAt   time.Duration
	others   map[uint64]*founder
}

type founder struct {
	foundingInfo
	epochs  epoch.Chain
	heardAt time.Duration
	// differs says how, and is empty unless the server is ignored.
	differs string
}

func (c *Core) foundingInfo() foundingInfo {
	applied := c.applier.applied
	return foundingInfo{c.founders.settings, position{applied, c.log.term(applied)}, c.members.GetIndex(), digestOf(c.members.GetMembers())}
}

// applied notes the settings after an Apply.
func (f *founders) applied(c *Core, settings Settings) {
	if settings != f.settings {
		f.settings, f.since, f.toldAt = settings, c.applier.applied, never
		f.judgeAll(c)
	}
}

// ignores takes the foundingInfo from a message that has one, and reports whether the sender differs.
func (f *founders) ignores(c *Core, m *Message) bool {
	other := f.others[m.From]
	if m.Kind == KindHello && (len(m.Members) > 0 || m.Echo != 0) {
		if other == nil {
			if other = new(founder); f.others == nil {
				f.others = map[uint64]*founder{}
			}
			f.others[m.From] = other
		}
		other.foundingInfo, other.epochs, other.heardAt = foundingInfoOf(m), chainOf(m.History), c.time.age
		c.noteAddresses(m.Members) // so that it can be told too
		f.judge(c, m.From)
	}
	return other != nil && other.differs != ""
}

func (f *founders) ids() []uint64 { return slices.Sorted(maps.Keys(f.others)) }

func (f *founders) judgeAll(c *Core) {
	for _, id := range f.ids() {
		f.judge(c, id)
	}
}

func (f *founders) judge(c *Core, id uint64) {
	other := f.others[id]
	before := other.differs
	if own, theirs := c.history.chain(), other.epochs; own.RecoveredSince(theirs.ID()) || theirs.RecoveredSince(own.ID()) {
		other.differs = "" // one index and term may then stand for two entries, and the epochs keep the servers apart
	} else if differs, known := f.compare(c, other.foundingInfo); known {
		other.differs = differs
	}
	if other.differs != before && other.differs != "" {
		c.logger.Error("ignoring a server that was founded differently", "server", id, "with", other.differs, "remedy", other.remedy(c, id))
	}
	if c.leading() && f.contested(c) {
		c.adoptTerm(c.state.Term + 1)
	}
}

// contested reports whether this server is the only voter, and has met one that was founded differently. It has then
// heard from no other founder, so it is likely the odd one, and its users count on a majority that does not exist.
func (f *founders) contested(c *Core) bool {
	return len(c.conf.Voters) == 1 && slices.ContainsFunc(f.ids(), func(id uint64) bool { return f.others[id].differs != "" })
}

// compare says how another server's founding differs. That may not be known until both have applied the same entry.
func (f *founders) compare(c *Core, theirs foundingInfo) (differs string, known bool) {
	own := f.settings
	if m := c.log.membershipAt(theirs.membersIndex); m != nil && m.Index == theirs.membersIndex && m.Index <= c.settled && digestOf(m.Members) != theirs.members {
		var ids []uint64
		for _, voter := range votersOf(m.Members) {
			ids = append(ids, voter.Id)
		}
		return fmt.Sprintf("other members (here they are %v)", ids), true
	}
	switch at := theirs.applied; {
	case own.DriftPPM == 0 || theirs.DriftPPM == 0 || own == theirs.Settings:
		return "", true
	case own.DriftPPM != theirs.DriftPPM:
		return fmt.Sprintf("a drift bound of %g (here it is %g)", float64(theirs.DriftPPM)/1e6, float64(own.DriftPPM)/1e6), true
	case f.since <= at.index && at.index <= c.applier.applied && c.log.holds(at):
		return "another admin key, or only one of the two with any", true
	}
	return "", false
}

func (f *founders) tick(c *Core) {
	f.judgeAll(c)
	if f.settings.DriftPPM == 0 || c.time.since(f.toldAt) < announceFoundingEvery {
		return
	}
	f.toldAt = c.time.age
	var odd []*pb.Member
	for _, id := range f.ids() {
		if f.others[id].isNews(c) {
			odd = append(odd, &pb.Member{Id: id})
		}
	}
	own := c.foundingInfo()
	for _, m := range union(c.knownMembers(), odd) {
		if m.Id != c.id {
			c.send(own.hello(m.Id))
		}
	}
}

func (o *founder) isNews(c *Core) bool {
	return o.differs != "" && c.time.since(o.heardAt) < reportOddFor
}

// remedy never gives up the only side that has had a leader, as a server that was founded with only itself has.
func (o *founder) remedy(c *Core, id uint64) string {
	switch ran, theyRan := c.log.last().term > foundingTerm, o.applied.term > foundingTerm; {
	case ran == theyRan:
		return "stop the servers that were founded wrongly, move their data folders aside, and start them on empty ones, without `driftproof found`"
	case ran:
		id = c.id
	}
	return fmt.Sprintf("keep the folder of server %d, whose side may have confirmed appends. Stop the servers that differ from it, move their data folders aside, "+
		"start them on empty ones without `driftproof found`, and run `driftproof member add` for each that is not a member", id)
}

// problem names the first server that differs, or is empty.
func (f *founders) problem(c *Core) (problem string) {
	for _, id := range f.ids() {
		if other := f.others[id]; other.isNews(c) {
			problem = cmp.Or(problem, fmt.Sprintf("it ignores server %d, which was founded with %s: %s", id, other.differs, other.remedy(c, id)))
		}
	}
	if f.contested(c) {
		return cmp.Or(problem, "it has met a server that was founded differently") + ". As the only voter, it does not lead until that server is back on an empty folder, or this one restarts"
	}
	return problem
}
