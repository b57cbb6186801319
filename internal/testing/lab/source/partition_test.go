package source

import (
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

func TestAPartitionResumesExactlyAfterAnyEvent(t *testing.T) {
	s, err := scenario.Load("../../../../scenarios/small.toml", "duration=1s", "warmup=0s", "rate=900", "hot=[]", "group=3", "preload=300", "shards=30", "fault=[]")
	if err != nil {
		t.Fatal(err)
	}
	src := New(s)
	p, _ := src.Partition(10, 10, nil)
	events := 0
	for ; p.Due() != Never; events++ {
		p.Take()
		if resumed, ok := src.Partition(10, 10, p.Cursor()); !ok || !slices.Equal(resumed.Streams, p.Streams) {
			t.Fatalf("the cursor after event %d gives other streams, or is refused: %v", events, ok)
		}
		if _, ok := src.Partition(0, 10, p.Cursor()); ok {
			t.Fatal("another partition took the cursor")
		}
	}
	if events < 100 {
		t.Errorf("the partition has only %d events", events)
	}
}
