package consensus

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/health"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func encoded(t testing.TB, m Message) []byte {
	var b bytes.Buffer
	e := newEncoder(&b)
	e.encode(&m)
	if err := e.Flush(); err != nil {
		t.Fatal(err)
	}
	return b.Bytes()
}

func fullMessage() Message {
	change := &raftpb.ConfChange{Context: wire.AppendMessage(nil, &pb.Membership{Members: []*pb.Member{member(1)}})}
	return Message{
		Roster: Roster{Self: 12, Known: []Incarnation{{1, 2, 3, 4}, {5, 6, 7, 1 << 63}}},
		Kind:   KindAppend, To: 13, Nonce: 1 << 60, Unfit: true, Reject: true, Rating: health.Rating{Far: true}, Term: 2, Index: 3, LogTerm: 4, Commit: 5, Hint: 6,
		Echo: 7, Round: 8, Beat: 9, Matched: 10, Snapshot: 11, Members: []*pb.Member{member(2)},
		Entries: []*raftpb.Entry{
			newEntry(4, 1, raftpb.EntryNormal, []byte("data")), newEntry(5, 2, raftpb.EntryNormal, nil),
			newEntry(6, 2, raftpb.EntryConfChange, wire.AppendMessage(nil, change)),
		},
	}
}

func TestMessageRoundTrip(t *testing.T) {
	want := fullMessage()
	got, err := newDecoder(bytes.NewReader(encoded(t, want))).decode(func(Kind, int) {})
	if err != nil || len(got.Members) != 1 || got.Members[0].PeerAddr != "peer-2" {
		t.Fatal(got, err)
	}
	if got.Members = want.Members; !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestGarbledMessageIsRefused(t *testing.T) {
	good := encoded(t, fullMessage())
	for i := range good {
		bad := bytes.Clone(good)
		bad[i] ^= 0x40
		_, flipped := newDecoder(bytes.NewReader(bad)).decode(func(Kind, int) {})
		_, cut := newDecoder(bytes.NewReader(good[:i])).decode(func(Kind, int) {})
		if flipped == nil || cut == nil || i == 0 && !errors.Is(flipped, wire.ErrVersion) {
			t.Errorf("at byte %d: flipped: %v; cut: %v", i, flipped, cut)
		}
	}
}

func FuzzMessage(f *testing.F) {
	f.Add(encoded(f, fullMessage())[messageHeader:])
	f.Add(encoded(f, Message{Kind: KindHeartbeat})[messageHeader:])
	f.Fuzz(func(t *testing.T, body []byte) {
		m, err := parseMessage(messageVersion, body)
		if err != nil {
			m, err = parseMessage(historyVersion, body)
		}
		if err != nil {
			return
		}
		coded := encoded(t, m)
		again, err := parseMessage(coded[0], coded[messageHeader:])
		if err != nil || again.Term != m.Term || len(again.Entries) != len(m.Entries) {
			t.Fatalf("%+v came back as %+v: %v", m, again, err)
		}
	})
}
