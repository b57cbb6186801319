package replica

import (
	"cmp"
	"fmt"
	"strings"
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
	if r.reportProgress(series, "p", maxPartsOfOne); len(series) != maxPartsOfOne {
		t.Errorf("the pool has %d series", len(series))
	}
	ages := make([]time.Duration, blocks)
	if ages[blocks-1] = time.Hour; highest(ages, 1, cmp.Compare)[0] != blocks-1 {
		t.Error("the block that has stalled has no series")
	}
}

func TestManyPoolsShareABoundedNumberOfSeries(t *testing.T) {
	const pools, small = 10, 4
	r := startAlone(t)
	for i := range pools {
		blocks := map[bool]uint32{true: small, false: maxPartsOfOne}[i == 0]
		r.call(&pb.Request{Body: &pb.Request_PutPool{PutPool: &pb.PoolSpec{Name: fmt.Sprint("p", i), Shards: blocks, Partitions: blocks}}})
	}
	series, ofBlocks := make(chan prometheus.Metric, 2*pools*maxPartsOfOne), 0
	r.reportPools(series)
	for close(series); len(series) > 0; {
		if strings.Contains((<-series).Desc().String(), "block_cursor_age") {
			ofBlocks++
		}
	}
	if ofBlocks > maxParts || ofBlocks <= maxParts-pools {
		t.Errorf("the blocks have %d series", ofBlocks)
	}
}
