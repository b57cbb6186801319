package web

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/pb"
)

func FuzzManyBatchesParseAsTheLibraryHasThem(f *testing.F) {
	usual, err := proto.Marshal(&pb.AppendManyRequest{Session: &pb.Session{Secret: 7, Opened: 9}, Batches: []*pb.Batch{
		{ShardId: new(uint32(0)), Token: 1 << 50, Seq: 300, Events: [][]byte{[]byte("a"), {}, make([]byte, 200)}, Cursor: []byte("c")},
		{}, {ShardId: new(uint32(1 << 20)), Events: [][]byte{[]byte("b")}},
	}})
	if err != nil || !parseMany(usual, new(pb.AppendManyRequest)) {
		f.Fatalf("a usual request was left to the library (%v)", err)
	}
	for end := range len(usual) + 1 {
		f.Add(usual[:end])
	}
	f.Add(append(usual[:len(usual):len(usual)], usual...))
	f.Add([]byte{batchTag, 2, 6 << 3, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		got, want := new(pb.AppendManyRequest), new(pb.AppendManyRequest)
		gotErr, wantErr := binaryCodec{}.Unmarshal(data, got), proto.Unmarshal(data, want)
		if len(got.GetBatches()) <= maxBatches && ((gotErr == nil) != (wantErr == nil) || wantErr == nil && !proto.Equal(got, want)) {
			t.Fatalf("got %v (%v), want %v (%v)", got, gotErr, want, wantErr)
		}
	})
}
