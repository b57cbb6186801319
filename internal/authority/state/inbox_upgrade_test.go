package state

import (
	"fmt"
	"testing"

	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

const namedID = "log"

var issuedID = inbox.IssueID(1, 1)

// sender is a process that publishes one event at a time, and looks its producer up only when it is told to.
type sender struct {
	*rig
	name string
	id   inbox.Producer
	to   *pb.Inbox
	at   inbox.Mark
}

func numberedEvent(number uint64) []wire.Message {
	return []wire.Message{{Subject: fmt.Sprint(number)}}
}

func (r *rig) openSender(name string, first uint64) (*sender, error) {
	id, _ := inbox.ParseID(name)
	s := &sender{rig: r, name: name, id: id}
	s.find()
	s.at = inbox.Begin(s.to, first)
	return s, s.lookUp()
}

func (s *sender) find() {
	found, err := s.m.findInbox(0, &pb.FindInboxRequest{Inbox: "in", Producer: s.name})
	if err != nil {
		s.tb.Fatal(err)
	}
	s.to = found.GetInbox()
}

func (s *sender) lookUp() (err error) {
	s.find()
	s.at, err = inbox.Skip(s.to, s.id, s.at, nil)
	return err
}

// offer sends the next event, and does not move on.
func (s *sender) offer() (wire.Status, inbox.Mark) {
	var a wire.Append
	coded, after := inbox.NewCoder(s.to, s.id).Code(nil, 0, s.at, numberedEvent(s.at.Number))
	_, _, _, _ = wire.ParseTagged(coded, &a)
	s.apply(bundleEntry(a))
	return s.out.Statuses[0], after
}

func (s *sender) store() {
	s.tb.Helper()
	status, after := s.offer()
	if s.at = after; status != wire.Stored {
		s.tb.Fatalf("event %d of %s is %v", after.Number-1, s.name, status)
	}
}

// senderSince returns one that has published two events at a version.
func senderSince(t *testing.T, at uint8, name string) *sender {
	r := newRig(t)
	r.m.BeginAt(at)
	r.must(&pb.History{Epochs: []*pb.Epoch{{Id: 1}}})
	r.must(&pb.PoolSpec{Name: "in", Shards: 2, Inbox: &pb.InboxSpec{}})
	s, _ := r.openSender(name, 1)
	s.store()
	s.store()
	return s
}

func (r *rig) raiseAndReload(to uint32) {
	r.must(&pb.ClusterVersion{Version: to})
	r.m = reload(r.tb, snapshotOf(r.m))
}

func TestEventsThatWereLostBeforeVersion6DoNotPassForRepeats(t *testing.T) {
	losses := map[string]func(*rig){
		"gap": acceptLossOf(0),
		"trim": func(r *rig) {
			r.must(&pb.TrimMany{ShardIds: []uint32{0, 1}, Before: []uint64{r.nextOf(0), r.nextOf(1)}})
		},
	}
	upgrades := map[string]func(*rig){
		"upgrade": func(r *rig) { r.raiseAndReload(version.V6); r.raiseAndReload(version.V7) },
		"restore": func(r *rig) { r.m.BeginAt(version.V7) },
	}
	for loss, lose := range losses {
		for way, upgrade := range upgrades {
			for _, name := range []string{namedID, issuedID} {
				t.Run(loss+"/"+way+"/"+name, func(t *testing.T) {
					s := senderSince(t, version.V5, name)
					lose(s.rig)
					upgrade(s.rig)
					again, err := s.openSender(name, 2)
					if status, _ := again.offer(); pb.CodeOf(err) != pb.Code_CODE_CONFLICT || status != wire.Conflict {
						t.Errorf("a client that looks the lost event up gets %v, and one that sends it %v", err, status)
					}
					resumed, _ := s.openSender(name, 3)
					resumed.store()
				})
			}
		}
	}
}

func (r *rig) nextOf(id wire.ShardID) uint64 {
	_, next := r.m.Bounds(id)
	return uint64(next)
}

func TestTheUpgradeDoubtsOnlyWhatCannotBeChecked(t *testing.T) {
	for _, c := range []struct {
		since   uint8
		name    string
		trimmed bool
		doubted uint64
	}{{version.V5, namedID, false, 3}, {version.V5, issuedID, false, 0}, {version.V6, namedID, true, 0}, {version.V6, issuedID, true, 0}} {
		s := senderSince(t, c.since, c.name)
		if c.trimmed {
			s.must(&pb.TrimMany{ShardIds: []uint32{0, 1}, Before: []uint64{s.nextOf(0), s.nextOf(1)}})
		}
		s.raiseAndReload(version.V7)
		if s.find(); s.to.GetDoubted() != c.doubted {
			t.Errorf("%+v is doubted below %d", c, s.to.GetDoubted())
		}
	}
}

// One that was opened at version 5 names no epoch until it looks up again, and knows a running checksum that the inbox does not.
func TestARunningProducerGoesOnThroughTheUpgrade(t *testing.T) {
	for _, name := range []string{namedID, issuedID} {
		for _, resumed := range []bool{false, true} {
			s := senderSince(t, version.V5, name)
			if resumed { // so it knows no running checksum
				s, _ = s.openSender(name, 3)
			}
			s.raiseAndReload(version.V6)
			s.store()
			s.must(&pb.TrimMany{ShardIds: []uint32{0, 1}, Before: []uint64{s.nextOf(0), s.nextOf(1)}})
			s.raiseAndReload(version.V7)
			if status, _ := s.offer(); status != wire.Fenced {
				t.Fatalf("a publish with no epoch is %v", status)
			} else if err := s.lookUp(); err != nil {
				t.Fatal(err)
			}
			s.store()
			before := s.at
			s.store()
			if s.find(); s.to.GetRunningSum() == 0 || inbox.Differ(s.at.Sum, s.to.GetRunningSum()) {
				t.Errorf("the inbox has the running checksum %x, and %s has %x", s.to.GetRunningSum(), name, s.at.Sum)
			}
			s.at = before
			if status, _ := s.offer(); status != wire.Repeated {
				t.Errorf("a retry after the upgrade is %v", status)
			}
		}
	}
}
