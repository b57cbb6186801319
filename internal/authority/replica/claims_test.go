package replica

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/door"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// largePage has a page with one event that is large enough to wait on its node, and the event "scan".
func largePage(r *rig, refs bool) (*pb.PackedEvents, string) {
	event := strings.Repeat("large ", 100_000)
	large := r.acquire("large")
	r.until("the event is stored", func() bool { return r.append(large, 1, event) == wire.Stored })
	return r.call(&pb.Request{Body: feed(&pb.FeedRequest{}).Body, Packed: true, PayloadRefs: refs}).GetPacked(), event
}

func (r *rig) claim(ref *pb.PayloadRef) (*pb.Response, error) {
	return r.try(r.root, &pb.Request{Body: &pb.Request_Claim{Claim: ref}})
}

func eventsOf(heads []byte, payloads [][]byte) (events []string) {
	must(0, wire.UnpackPage(heads, payloads, func(_ wire.PageHead, data []byte) { events = append(events, string(data)) }))
	return events
}

func TestALargePagesPayloadsComeStraightFromTheirNodeAndOnlyOnce(t *testing.T) {
	r := startWithASet(t)
	page, event := largePage(r, true)
	if len(page.GetRefs()) != 1 || proto.Size(page) > 200 {
		t.Fatalf("the server sent %d bytes, with %d references", proto.Size(page), len(page.GetRefs()))
	}
	ref := page.GetRefs()[0]
	for _, wrong := range []*pb.PayloadRef{{Node: ref.GetNode()}, {Node: 99, Secret: ref.GetSecret()}} {
		if _, err := r.claim(wrong); pb.CodeOf(err) != pb.Code_CODE_NOT_FOUND {
			t.Errorf("claiming %v: %v", wrong, err)
		}
	}
	if got := eventsOf(page.GetHeads(), must(r.claim(ref)).GetPacked().GetPayloads()); !slices.Equal(got, []string{"scan", event}) {
		t.Errorf("got %.20q", got)
	}
	if _, err := r.claim(ref); pb.CodeOf(err) != pb.Code_CODE_NOT_FOUND {
		t.Errorf("a second claim: %v", err)
	}
}

func TestAPageThatLeavesOutAnEventGivesNoReferenceToIt(t *testing.T) {
	r := startWithASet(t)
	_, event := largePage(r, false)
	r.call(trim("far", 2))
	page := r.call(&pb.Request{Body: feed(&pb.FeedRequest{}).Body, Packed: true, PayloadRefs: true}).GetPacked()
	if got := eventsOf(page.GetHeads(), page.GetPayloads()); len(page.GetRefs()) > 0 || !slices.Equal(got, []string{event}) {
		t.Errorf("got %.20q, and %d references", got, len(page.GetRefs()))
	}
}

func TestAnEarlyPageIsConfirmedOnlyWhileItCouldStillBeSent(t *testing.T) {
	r := startAlone(t)
	a, other, k := r.acquire("s/a"), r.acquire("other"), r.createKey(key("reader", pb.Role_ROLE_READ, ""))
	r.append(a, 1, "1", "2", "3")
	r.append(other, 1, "1")
	for _, c := range []struct {
		meanwhile *pb.Request
		want      pb.Code
	}{
		{trim("other", 2), pb.Code_CODE_UNSPECIFIED},
		{trim("s/a", 2), pb.Code_CODE_NOT_FOUND},
		{read("s/a"), pb.Code_CODE_UNSPECIFIED},
		{&pb.Request{Body: &pb.Request_RevokeKey{RevokeKey: &pb.RevokeKeyRequest{Id: k.GetId()}}}, pb.Code_CODE_NOT_FOUND},
	} {
		page := must(r.try(k, &pb.Request{Body: feed(&pb.FeedRequest{Prefix: "s/"}).Body, Packed: true, Early: true})).GetPacked()
		r.call(c.meanwhile)
		if _, err := r.try(r.root, &pb.Request{Body: &pb.Request_ConfirmPage{ConfirmPage: page.GetEarlyId()}}); pb.CodeOf(err) != c.want {
			t.Errorf("after %v: %v", c.meanwhile, err)
		}
	}
}

func TestAPackedPageHasSubjectsOnlyForAClientThatCanUnpackThem(t *testing.T) {
	r := startWithASet(t)
	_, large := largePage(r, false)
	l := r.acquire("parcels")
	a := wire.Append{Secret: wire.Secret(l.session.Secret), Shard: wire.ShardID(l.grant.ShardId), Token: wire.Token(l.grant.Token), Seq: 1}
	r.until("the event is stored", func() bool {
		return must(r.door.Append(r.ctx, r.root, &door.Batch{Append: a, Messages: []wire.Message{{Subject: "parcel-17", Data: []byte("loaded")}}})) == wire.Stored
	})
	for subjects, want := range map[bool]string{false: "loaded", true: "parcel-17loaded"} {
		page := r.call(&pb.Request{Body: feed(&pb.FeedRequest{}).Body, Packed: true, PayloadRefs: !subjects, PackedSubjects: subjects}).GetPacked()
		if got := eventsOf(page.GetHeads(), page.GetPayloads()); !slices.Equal(got, []string{"scan", large, want}) {
			t.Errorf("with subjects %v, got %.20q", subjects, got)
		}
	}
}
