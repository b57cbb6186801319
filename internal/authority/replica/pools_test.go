package replica

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/driftproof/driftproof/internal/pb"
)

func TestAPoolWithVeryManyBlocksHasABoundedNumberOfSeries(t *testing.T) {
	const blocks = 20_000
	r := startAlone(t)
	r.call(&pb.Request{Body: &pb.Request_PutPool{PutPool: &pb.PoolSpec{Name: "p", Shards: blocks, Partitions: blocks}}})
	series := make(chan prometheus.Metric, blocks)
	if r.reportProgress(series, "p"); len(series) != maxBlockSeries {
		t.Errorf("the pool has %d series", len(series))
	}
	ages := make([]time.Duration, blocks)
	if ages[blocks-1] = time.Hour; oldestBlocks(ages)[0] != blocks-1 {
		t.Error("the block that has stalled has no series")
	}
}
