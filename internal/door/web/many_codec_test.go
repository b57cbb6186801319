package web

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/pb"
)

func FuzzManyBatchesParseAsTheLibraryHasThem(f *testing.F) {
	usual, err := proto.Marshal(&pb.AppendManyRequest{Session: &pb.Session{Secret: 7, Opened: 9}, Batches: []*pb.Batch{
		{ShardId: new(uint32(0)), Token: 1 << 50, Seq: 300, Events: [][]byte{[]byte("a"), {}, make([]byte, 200)}, Cursor: []byte("c")},
		{}, {ShardId: new(uint32(1 << 20)), Events: [][]byte{[]byte("b")}},
		{Save: 3, Parts: []*pb.Part{{PoolIndex: new(uint32(0)), Events: [][]byte{[]byte("c"), {}}}, {}, {Events: [][]byte{[]byte("d")}}}},
	}})
	if err != nil || !parseMany(usual, new(pb.AppendManyRequest)) {
		f.Fatalf("a usual request was left to the library (%v)", err)
	}
	for end := range len(usual) + 1 {
		f.Add(usual[:end])
	}
	f.Add(append(usual[:len(usual):len(usual)], usual...))
	f.Add([]byte{batchTag, 2, 8 << 3, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		got, want := new(pb.AppendManyRequest), new(pb.AppendManyRequest)
		gotErr, wantErr := binaryCodec{newDecoding()}.Unmarshal(data, got), proto.Unmarshal(data, want)
		if len(got.GetBatches()) <= maxBatches && ((gotErr == nil) != (wantErr == nil) || wantErr == nil && !proto.Equal(got, want)) {
			t.Fatalf("got %v (%v), want %v (%v)", got, gotErr, want, wantErr)
		}
	})
}

func FuzzManyBatchesInJSONParseAsTheLibraryHasThem(f *testing.F) {
	const usual = `{"session": {"secret": "18446744073709551615", "opened": 9}, "batches": [
		{"shardId": 0, "token": "10", "seq": 300, "events": ["YQ==", "", "Y2Rl"], "cursor": "Yw=="}, {}, {"shard_id": 7, "events": []}]} `
	if !parseManyJSON([]byte(usual), new(pb.AppendManyRequest)) {
		f.Fatal("a usual request was left to the library")
	}
	f.Add(usual)
	for _, change := range [][2]string{
		{"615", "616"}, {"300", "03"}, {"300", "3e2"}, {"300", "-3"}, {"300", "null"}, {`"10"`, `"10 "`}, {`"10"`, `""`}, {": 7", ": 4294967296"},
		{"Y2Rl", "Y2\nRl"}, {"Y2Rl", `Y\/Rl`}, {"Y2Rl", "Y-R_"}, {"YQ==", "YQ"}, {`"seq"`, `"token"`}, {`"seq"`, `"shard_id"`}, {`"seq"`, `"sq"`},
		{"[]", "[,]"}, {`l"]`, `l",]`}, {"{},", "{}"}, {"]} ", "]} x"}, {"]} ", "]"},
	} {
		f.Add(strings.Replace(usual, change[0], change[1], 1))
	}
	f.Fuzz(func(t *testing.T, data string) {
		got, want := new(pb.AppendManyRequest), new(pb.AppendManyRequest)
		if !parseManyJSON([]byte(data), got) || len(got.GetBatches()) > maxBatches {
			return
		}
		if err := protojson.Unmarshal([]byte(data), want); err != nil || !proto.Equal(got, want) {
			t.Fatalf("got %v, want %v (%v)", got, want, err)
		}
	})
}
