package query

import (
	"context"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
)

// A node refuses a server that is so far behind that the node has sealed and forgotten the server's verdict, since the server
// may be in a history that was given up. For a stale read, the server can tell by itself. If the node has the stream's last event from
// an entry with the same index, time label and service time, then the two logs are the same through that entry.

// noteLastVerdict keeps the verdict of the stream's last append, unless that is sealed. A run's cuts confirm a sealed index.
func (s *stream) noteLastVerdict(m *state.Machine) {
	for _, src := range s.eventSources {
		if later := m.Verdicts(src.Set, max(s.index, 1)-1); len(later) > 0 && later[0].GetIndex() == s.index && len(later[0].GetName()) > 0 {
			s.lastVerdicts = map[wire.SetID]*pb.Verdict{src.Set: later[0]}
		}
	}
}

// readFarBehind returns the refusal unless the node proves to have the server's history.
func (s stream) readFarBehind(ctx context.Context, h storage.History, v *pb.Verdict, refusal error, read func(storage.At) error) error {
	if v == nil || pb.CodeOf(refusal) != pb.Code_CODE_UNAVAILABLE || storage.WasSilent(refusal) {
		return refusal
	}
	unchecked, same := storage.At{Index: s.index}, false
	err := h.Read(ctx, unchecked, s.id, s.end-1, s.end, s.index, func(e storage.Event) bool {
		same = e.Index == v.GetIndex() && e.UnixMilli == v.GetUnixMs() && e.ServiceMilli == v.GetServiceMs()
		return false
	})
	if err != nil || !same {
		return refusal
	}
	return read(unchecked)
}
