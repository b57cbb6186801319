package monitor

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/metrics"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// Reserve is the free space at which appends stop, so that renewals, trims and snapshots can go on.
	Reserve = storage.Reserve

	fillEvery = 30 * time.Second
	// fillSamples are enough to see through the log's growing and being cut.
	fillSamples = 20
)

// LacksReserve is the problem of a node with less than Reserve free.
var LacksReserve = fmt.Sprintf("has less than its reserve of %d MiB free on its disk, or too few free inodes", Reserve>>20)

// Unclaimed returns a node's free space, less what the events in its bundle log will take in runs.
func Unclaimed(report *pb.NodeReport) uint64 {
	free := report.GetFreeBytes()
	for _, set := range report.GetSets() {
		free -= min(free, set.GetUnsortedBytes())
	}
	return free
}

// FillMeter measures how fast a disk fills.
type FillMeter struct {
	rate atomic.Int64 // bytes a second by which the free space has lately shrunk
}

// Run samples the free space until ctx ends.
func (f *FillMeter) Run(ctx context.Context, clk clock.Clock, measure func() uint64) {
	free := []int64{int64(measure())}
	clock.Every(ctx, clk, fillEvery, func() {
		free = append(free[max(len(free)-fillSamples, 0):], int64(measure()))
		f.rate.Store((free[0] - free[len(free)-1]) / int64(len(free)-1) / int64(fillEvery.Seconds()))
	})
}

// Collect reports the free space, and how long it will last.
func (f *FillMeter) Collect(m metrics.Sink, free uint64) {
	untilFull, fillRate := math.Inf(1), f.rate.Load()
	if fillRate > 0 || free < Reserve {
		untilFull = max(float64(free)-Reserve, 0) / float64(max(fillRate, 1))
	}
	m.Gauge("disk_free_bytes", "Free space on the data folder's disk.", float64(free))
	m.Gauge("disk_until_full_seconds", "Time until appends are refused, at the rate of the last ten minutes.", untilFull)
}
