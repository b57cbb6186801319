package driver

import (
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// host is what the core calls, under the lock. The driver takes what is to be sent, and the owner all else.
type host struct {
	*Driver
	Owner
}

// SendAppend leaves the write to a goroutine, so that a burst shares one. But a caller who can
// spare the time writes a lone append itself, which is quicker than waking a thread.
func (h host) SendAppend(item []byte) {
	out, add := h.doors.active.Out, func(b []byte) []byte { return append(b, item...) }
	if !h.connection.mayWrite || h.Core.InFlight() > len(item) {
		out.Extend(wire.TypeAppends, add)
		return
	}
	out.StageMore(wire.TypeAppends, add)
	h.connection.staged = out
}

func (h host) SendRequest(id uint64, r *pb.Request) {
	out := h.doors.active.Out
	if !h.connection.mayWrite {
		out.SendCall(wire.TypeRequest, id, r)
		return
	}
	out.Stage(wire.TypeRequest, func(b []byte) []byte { return wire.AppendMessage(wire.AppendID(b, id), r) })
	h.connection.staged = out
}

// SendProbe must not leave a staged renewal to a goroutine, for which a starved process can wait longer than a lease.
func (h host) SendProbe() {
	if out := h.doors.active.Out; h.connection.mayWrite {
		out.Stage(wire.TypeProbe, wire.AppendProbe)
		h.connection.staged = out
	} else {
		h.doors.active.Probe()
	}
}

func (h host) Unreachable() bool { return h.doors.active.Unreachable() }
