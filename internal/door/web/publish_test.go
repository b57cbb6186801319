package web

import (
	"context"
	"testing"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/inbox"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/version"
)

// forgetfulInbox plays a door and the inbox behind it.
type forgetfulInbox struct {
	stored    map[inbox.Producer]uint64
	events    int
	forgotten uint64
	// failover loses the next publish's answer. Its copy comes after the producer has been forgotten.
	failover bool
	epoch    uint32
}

func (f *forgetfulInbox) Call(_ context.Context, _ *pb.Key, r *pb.Request) (*pb.Response, error) {
	id, err := inbox.ParseID(r.GetFindInbox().GetProducer())
	if err == nil && id.Birth != 0 && id.Birth <= f.forgotten {
		return nil, pb.Errorf(pb.Code_CODE_FORGOTTEN, "forgotten")
	}
	return &pb.Response{Body: &pb.Response_Inbox{Inbox: &pb.Inbox{Birth: f.forgotten + 1, Next: f.stored[id] + 1, Epoch: f.epoch}}}, nil
}

func (*forgetfulInbox) Version() uint8 { return version.Newest }

func (f *forgetfulInbox) Publish(_ context.Context, _ *pb.Key, item []byte) (wire.Status, error) {
	var a wire.Append
	if _, _, _, err := wire.ParseTagged(item, &a); err != nil {
		return 0, err
	}
	save, err := a.Save()
	head, _ := inbox.ParseHead(save.Cursor)
	if birth := head.Producer.Birth; birth != 0 && birth <= f.forgotten {
		return wire.Fenced, err
	}
	f.stored[head.Producer]++
	if f.events++; f.failover {
		f.failover, f.forgotten = false, f.forgotten+1
		return wire.Fenced, nil
	}
	return wire.Stored, nil
}

func TestOneCallWithNoProducerIsStoredOnce(t *testing.T) {
	in := &forgetfulInbox{stored: map[inbox.Producer]uint64{}, epoch: 1}
	door := publisher{in, clock.System{}, new(inboxCache)}
	for i, step := range []struct {
		name             string
		forget, failover bool
		producers        int
	}{
		{name: "the first call", producers: 1},
		{name: "an idle producer", producers: 1},
		{name: "one that was forgotten while idle", forget: true, producers: 2},
		{name: "one that is forgotten during the call", failover: true, producers: 2},
		{name: "a new one that is forgotten during the call", failover: true, producers: 3},
	} {
		if in.failover = step.failover; step.forget {
			in.forgotten++
		}
		_, err := door.publish(t.Context(), &pb.PublishRequest{Inbox: "in", Events: [][]byte{nil}, AtLeastOnce: true})
		if (err != nil) != step.failover || err != nil && pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE || in.events != i+1 || len(in.stored) != step.producers {
			t.Fatalf("%s: %d calls stored %d events under %d producers, and the last returned %v", step.name, i+1, in.events, len(in.stored), err)
		}
	}
}

func TestADoorLendsItsEpochToNoNamedProducer(t *testing.T) {
	in := &forgetfulInbox{stored: map[inbox.Producer]uint64{}, epoch: 7 | epoch.Strict}
	door := publisher{in, clock.System{}, new(inboxCache)}
	for try := range 2 { // the second finds the inbox in the cache
		_, err := door.publish(t.Context(), &pb.PublishRequest{Inbox: "in", Producer: "outbox", Number: 1, Events: [][]byte{nil}})
		if pb.CodeOf(err) != pb.Code_CODE_CONFLICT {
			t.Errorf("try %d with no mark gave %v", try, err)
		}
	}
}

func TestAPublishNeedsAProducer(t *testing.T) {
	in := &forgetfulInbox{stored: map[inbox.Producer]uint64{}, epoch: 1}
	door := publisher{in, clock.System{}, new(inboxCache)}
	if _, err := door.publish(t.Context(), &pb.PublishRequest{Inbox: "in", Events: [][]byte{nil}}); pb.CodeOf(err) != pb.Code_CODE_INVALID || in.events != 0 {
		t.Fatalf("the publish returned %v, and %d events are stored", err, in.events)
	}
}

func TestADoorRefusesRepeatsThatItCannotCompare(t *testing.T) {
	in, repeats := &pb.Inbox{Epoch: 1, Next: 50, RunningSum: 7, LastPublish: 50}, make([]wire.Message, 5)
	for _, replay := range []bool{false, true} {
		if _, err := skip(in, inbox.Producer{}, inbox.Begin(in, 30), repeats, replay); pb.CodeOf(err) != pb.Code_CODE_CONFLICT {
			t.Errorf("a call with replay %v gave %v", replay, err)
		}
	}
}
