package web

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"math"
	"reflect"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/pb"
)

// Since zeros are written out, this also fails if the .proto gains a field that json.go lacks.
func TestPagesMatchProtoJSON(t *testing.T) {
	events := []*pb.Event{{}, {Seq: math.MaxUint64, Token: 2, TimeUnixMs: -3, Data: []byte{0xff, 0xfe, 0, '"'}}, {Subject: new(`é"<\`)}}
	const name = `é/"<\` + "\u2028"
	for _, page := range []proto.Message{
		&pb.ReadResponse{}, &pb.ReadResponse{Events: events, Next: 4, End: 5}, &pb.FeedResponse{},
		&pb.FeedResponse{Streams: []*pb.StreamEvents{{}, {Shard: name, Events: events}}, Position: []byte{0xfb}, CaughtUp: true, LagMs: 6, Reached: 7, End: 8,
			Missed: []*pb.MissedEvents{{}, {Shard: name, Before: 7}}},
	} {
		ours, _ := (jsonCodec{decoding: newDecoding()}).Marshal(page)
		theirs, _ := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(page)
		var got, want any
		if err := errors.Join(json.Unmarshal(ours, &got), json.Unmarshal(theirs, &want)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %s, want %s: %v", ours, theirs, err)
		}
	}
}

func BenchmarkJSON(b *testing.B) {
	large := make([]byte, 1<<20)
	_, _ = rand.Read(large)
	page := &pb.ReadResponse{}
	for i := range 5000 {
		page.Events = append(page.Events, &pb.Event{Seq: uint64(i), Token: 1, TimeUnixMs: 1 << 40, Data: large[i*200:][:200]})
	}
	for name, m := range map[string]*pb.ReadResponse{"small": page, "large": {Events: []*pb.Event{{Data: large}}}} {
		b.Run("page of "+name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				_, _ = (jsonCodec{decoding: newDecoding()}).Marshal(m)
			}
		})
		b.Run("page of "+name+" by protojson", func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				_, _ = protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(m)
			}
		})
	}
	body, _ := (jsonCodec{decoding: newDecoding()}).Marshal(&pb.AppendRequest{Events: [][]byte{large}})
	b.Run("large append", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			_ = (jsonCodec{decoding: newDecoding()}).Unmarshal(body, new(pb.AppendRequest))
		}
	})
}
