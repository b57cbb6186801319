package driftproof

import (
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
)

func TestAStaleReadWaitsForAServerThatIsBehind(t *testing.T) {
	// The first server has one batch of five. The second has nothing, and then catches up.
	pages := []*pb.ReadResponse{
		{Events: []*pb.Event{{Seq: 1}, {Seq: 2}, {Seq: 3}}, Next: 4, End: 6},
		{Next: 4, End: 1},
		{Events: []*pb.Event{{Seq: 4}, {Seq: 5}, {Seq: 6}}, Next: 7, End: 14},
	}
	var got []Seq
	for e, err := range readPages("s", ReadOptions{Stale: true}, func(*pb.ReadRequest) (page *pb.ReadResponse, _ error) {
		page, pages = pages[0], pages[1:]
		return page, nil
	}) {
		if err != nil {
			t.Fatal(err)
		}
		got = append(got, e.Seq)
	}
	if !slices.Equal(got, []Seq{1, 2, 3, 4, 5}) {
		t.Fatalf("got %v", got)
	}
}

func TestAFollowFromATimeToComeStartsThere(t *testing.T) {
	// The stream is empty at first. The last label goes back, as after a change of leader, and must leave no gap.
	pages := []*pb.ReadResponse{
		{Next: 1, End: 1},
		{Events: []*pb.Event{{Seq: 1, TimeUnixMs: 10}}, Next: 2, End: 2},
		{Events: []*pb.Event{{Seq: 2, TimeUnixMs: 99}, {Seq: 3, TimeUnixMs: 100}, {Seq: 4, TimeUnixMs: 50}}, Next: 5, End: 5},
	}
	var got []Seq
	for e, err := range readPages("s", ReadOptions{Since: time.UnixMilli(100), Follow: true}, func(*pb.ReadRequest) (page *pb.ReadResponse, _ error) {
		if len(pages) == 0 {
			return nil, io.EOF
		}
		page, pages = pages[0], pages[1:]
		return page, nil
	}) {
		if err == nil {
			got = append(got, e.Seq)
		}
	}
	if !slices.Equal(got, []Seq{3, 4}) {
		t.Fatalf("got %v", got)
	}
}

func TestAFollowFromNowAsksForNoEarlierEvent(t *testing.T) {
	for e, err := range readPages("s", ReadOptions{FromNow: true, Follow: true}, func(r *pb.ReadRequest) (*pb.ReadResponse, error) {
		switch {
		case r.From < 8:
			return nil, errors.New("that event is in an archive that is down")
		case r.WaitMs > 0 && r.Mark != "real":
			return nil, errors.New("it waits with a mark that would pass a recovery")
		case r.WaitMs > 0:
			return &pb.ReadResponse{Events: []*pb.Event{{Seq: 8}}, Next: 9, End: 9}, nil
		case r.From == 8:
			return &pb.ReadResponse{Next: 8, End: 8, Mark: "real"}, nil
		}
		return &pb.ReadResponse{Next: r.From, End: 8, Mark: r.Mark}, nil
	}) {
		if err != nil || e.Seq != 8 {
			t.Fatalf("got event %d, %v", e.Seq, err)
		}
		return
	}
	t.Fatal("the read ended")
}
