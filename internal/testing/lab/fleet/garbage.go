package fleet

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
)

// garbageRoom lasts a machine of 2,000 workers for about ten minutes.
const garbageRoom = 1 << 30

// collectSeldom puts off garbage collection once the traffic has begun. A real worker collects its own small heap within a
// millisecond. Thousands in one heap would all be held up together, for hundreds of times as long.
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
	<-ctx.Done()
}
