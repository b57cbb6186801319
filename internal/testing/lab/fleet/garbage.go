package fleet

import (
	"context"
	"runtime/debug"
	"runtime/metrics"

	"github.com/driftproof/driftproof/internal/sys/hugepage"
	"github.com/driftproof/driftproof/internal/testing/lab/record"
)

// garbageRoom lasts a machine of 2,000 workers for about ten minutes.
const garbageRoom = 1 << 30

// readersBallast is never touched. Without it, the garbage of hundreds of readers in one small heap stops them all 20 times a second.
const readersBallast = 128 << 20

// collectSeldom puts off garbage collection once the traffic has begun. A real worker collects its own small heap within a
// millisecond. Thousands in one heap would all be held up together, for hundreds of times as long. So would they
// by each new huge page that the garbage fills.
func (p *process) collectSeldom(ctx context.Context) {
	for p.epoch.Load() == 0 {
		if !sleep(ctx, epochPoll) {
			return
		}
	}
	used := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}
	metrics.Read(used)
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(int64(used[0].Value.Uint64()) + garbageRoom))
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	if sleep(ctx, p.Scenario.Warmup.Duration-p.elapsed(record.Now())) {
		hugepage.NoMore()
	}
	<-ctx.Done()
}
