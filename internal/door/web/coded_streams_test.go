package web

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func FuzzAPageMeansTheSameWithItsStreamsLeftCoded(f *testing.F) {
	streams := []*pb.StreamEvents{{Shard: "dock", Events: []*pb.Event{{Seq: 1, Data: []byte("a")}}}, {Shard: "yard"}}
	page := wire.AppendMessage(nil, &pb.Response{Body: &pb.Response_Feed{Feed: &pb.FeedResponse{Streams: streams, Position: []byte("p"), CaughtUp: true}}})
	if rest, cut := cutStreams(page); len(rest) != 7 || len(cut) != len(page)-7 {
		f.Fatalf("%x was cut into %x and %x", page, rest, cut)
	}
	f.Add(page)
	f.Add(page[:len(page)-9])
	f.Add(append(page[:len(page):len(page)], page...))
	f.Add(wire.Failure(pb.Code_CODE_TRIMMED, "gone"))
	f.Fuzz(func(t *testing.T, coded []byte) {
		var want, got pb.Response
		rest, cut := cutStreams(coded)
		if proto.Unmarshal(coded, &want) != nil || want.GetFeed() == nil {
			return
		}
		if err := proto.Unmarshal(rest, &got); err != nil {
			t.Fatal(err)
		}
		restoreStreams(got.GetFeed(), cut)
		var read pb.FeedResponse
		if err := proto.Unmarshal(wire.AppendMessage(nil, got.GetFeed()), &read); err != nil || !proto.Equal(&read, want.GetFeed()) {
			t.Fatalf("the caller reads %v, and not %v: %v", &read, want.GetFeed(), err)
		}
	})
}
