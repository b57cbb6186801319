package replica

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/driftproof/driftproof/internal/authority/query"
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

// readersKeys returns what each valid key has read, and its name. It forgets the others.
func (r *Replica) readersKeys() (usages []query.Usage, names map[uint64]string) {
	names = map[uint64]string{}
	_, _ = r.viewReplayed(func(m *state.Machine) error {
		for _, u := range r.readers.Usages() {
			if u.Key != 0 && m.Authorize(u.Key, pb.Role_ROLE_UNSPECIFIED, "") != nil {
				r.readers.ForgetUsage(u.Key)
			} else {
				usages, names[u.Key] = append(usages, u), m.KeyName(u.Key)
			}
		}
		return nil
	})
	return usages, names
}

func (r *Replica) reportReads(sink metrics.Sink) {
	usages, names := r.readersKeys()
	slices.SortFunc(usages, func(a, b query.Usage) int { return cmp.Compare(b.Bytes, a.Bytes) })
	for _, u := range usages[:min(len(usages), metrics.MaxKeys)] {
		labels := []string{"key", names[u.Key], "key_id", strconv.FormatUint(u.Key, 10)}
		sink.Counter("key_read_bytes_total", "Bytes that this server has read for an API key, before compression.", u.Bytes, labels...)
		sink.Counter("key_read_pages_total", "Pages of streams and feeds that it has sent for that key.", u.Pages, labels...)
	}
}
