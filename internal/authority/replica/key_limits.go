package replica

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/metrics"
	"github.com/driftproof/driftproof/internal/pb"
)

func (r *Replica) reportKeys(sink metrics.Sink) {
	var keys []*pb.Key
	_, _ = r.viewReplayed(func(m *state.Machine) error {
		keys = m.StreamCreators()
		return nil
	})
	slices.SortStableFunc(keys, func(a, b *pb.Key) int { return cmp.Compare(b.GetStreams(), a.GetStreams()) })
	for _, k := range keys[:min(len(keys), metrics.MaxKeys)] {
		labels := []string{"key", k.GetName(), "key_id", strconv.FormatUint(k.GetId(), 10)}
		sink.Gauge("key_streams", "The streams that an API key has created by acquiring new names.", float64(k.GetStreams()), labels...)
		sink.Gauge("key_streams_limit", "How many it may create.", float64(state.MaxStreams(k)), labels...)
	}
}
