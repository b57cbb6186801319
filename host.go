package driftproof

import (
	"github.com/driftproof/driftproof/internal/client/holder"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// host takes the core's effects, under the client's lock. It wakes those who wait, and queues hooks.
type host struct{ *Client }

// SendAppend leaves the write to a goroutine, so that a burst shares one. But a caller who can
// spare the time writes a lone append itself, which is quicker than waking a thread.
func (h host) SendAppend(item []byte) {
	out, add := h.connection.conn.Out, func(b []byte) []byte { return append(b, item...) }
	if !h.connection.mayWrite || h.core.InFlight() > len(item) {
		out.Extend(wire.TypeAppends, add)
		return
	}
	out.StageMore(wire.TypeAppends, add)
	h.connection.staged = out
}

func (h host) SendRequest(id uint64, r *pb.Request) {
	out := h.connection.conn.Out
	if !h.connection.mayWrite {
		out.SendCall(wire.TypeRequest, id, r)
		return
	}
	out.Stage(wire.TypeRequest, func(b []byte) []byte { return wire.AppendMessage(wire.AppendID(b, id), r) })
	h.connection.staged = out
}

func (h host) SendProbe() { h.connection.conn.Probe() }

func (h host) Unreachable() bool { return h.connection.conn.Unreachable() }

func (h host) NewLease(s *holder.Session) *holder.Lease {
	l := &Lease{session: s.Owner.(*Session)}
	l.core.Owner = l
	return &l.core
}

func (h host) Answered(a holder.Answer) {
	l := a.Lease.Owner.(*Lease)
	err := l.answered(a)
	if l.session.hooks.Appended != nil {
		h.hooks.queue = append(h.hooks.queue, hookCall{result: Result{Lease: l, Tag: a.Tag, Seq: Seq(a.Seq), Count: int(a.Count), Err: err}})
	}
}

func (h host) Happened(e holder.Event) {
	s := e.Session.Owner.(*Session)
	switch e.Kind {
	case holder.Opened:
		close(s.opened)
	case holder.Suspended:
		s.leasesChanged()
		h.hooks.add(s.hooks.Suspended)
	case holder.Resumed:
		s.leasesChanged()
		h.hooks.add(s.hooks.Resumed)
	case holder.Writable:
		s.writable.Fire()
		h.hooks.add(s.hooks.Writable)
	case holder.Ended:
		h.hooks.add(func() {
			if s.hooks.Ended != nil {
				s.hooks.Ended(public(e.Err))
			}
			close(s.done)
		})
	case holder.Granted:
		l := e.Lease.Owner.(*Lease)
		if e.Want != nil && e.Want.Owner != nil {
			e.Want.Owner.(wanted).answer(l, nil)
		}
		h.hooks.addFor(l, s.hooks.Granted)
	case holder.Refused:
		if w, waited := e.Want.Owner.(wanted); waited {
			w.answer(nil, e.Err)
		} else if refused := s.hooks.Refused; refused != nil {
			h.hooks.add(func() { refused(e.Want.Shard, public(e.Err)) })
		}
	default:
		h.leaseEvent(e.Kind, e.Lease.Owner.(*Lease))
	}
}

func (h host) leaseEvent(kind holder.Kind, l *Lease) {
	hooks := &l.session.hooks
	if kind == holder.Recalled {
		l.drain(ErrRecalled)
		h.hooks.addFor(l, hooks.Recalled)
		return
	}
	l.phaseChanged()
	switch kind {
	case holder.Released:
		h.hooks.addFor(l, hooks.Released)
	case holder.Lost:
		h.hooks.addFor(l, hooks.Lost)
	}
}

// hookCall is one of three things, so that neither a grant nor an append costs a closure.
type hookCall struct {
	plain    func()
	forLease func(*Lease)
	result   Result
}

// hookQueue holds the hooks that are due. The goroutine that reads runs them before it reads on,
// so a slow hook pushes back on the connection.
type hookQueue struct {
	queue, spare []hookCall
	running      bool
}

func (q *hookQueue) add(hook func()) {
	if hook != nil {
		q.queue = append(q.queue, hookCall{plain: hook})
	}
}

func (q *hookQueue) addFor(l *Lease, hook func(*Lease)) {
	if hook != nil {
		q.queue = append(q.queue, hookCall{forLease: hook, result: Result{Lease: l}})
	}
}

// claim says whether there are hooks to run and nobody is running them.
func (q *hookQueue) claim() bool {
	if q.running || len(q.queue) == 0 {
		return false
	}
	q.running = true
	return true
}

func (c *Client) runHooks() {
	q := &c.hooks
	c.mu.Lock()
	for len(q.queue) > 0 {
		due := q.queue
		q.queue, q.spare = q.spare, nil
		c.mu.Unlock()
		for i := range due {
			switch call := &due[i]; {
			case call.plain != nil:
				call.plain()
			case call.forLease != nil:
				call.forLease(call.result.Lease)
			default:
				call.result.Lease.session.hooks.Appended(call.result)
			}
		}
		clear(due)
		c.mu.Lock()
		q.spare = due[:0]
	}
	q.running = false
	c.mu.Unlock()
}
