package door

import (
	"bytes"
	"context"

	"github.com/driftproof/driftproof/internal/door/bundler"
	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/fault"
	"github.com/driftproof/driftproof/internal/sys/prefetch"
)

// ServeDatagrams takes renewals and appends from a port, in the background, until the door closes. What is not
// authenticated gets no answer, except a notice that its pass is outdated.
func (d *Door) ServeDatagrams(port socket.Port) {
	d.port = port
	context.AfterFunc(d.ctx, port.Close)
	d.startOpeners()
	d.tasks.Go(func() {
		port.Serve(d.poller, func(inRounds bool) socket.PacketReader { return d.newDatagramReader(inRounds).arrive })
	})
}

type datagramReader struct {
	door     *Door
	inRounds bool
	intake   *bundler.Intake
	paths    []*path         // of the packets that are being read
	calls    []datagram.Call // likewise
	replies  replies
}

func (d *Door) newDatagramReader(inRounds bool) *datagramReader {
	return &datagramReader{door: d, inRounds: inRounds, intake: d.bundler.NewIntake(pathOutlet{d})}
}

func (r *datagramReader) arrive(packets []socket.Packet) {
	d := r.door
	if d.cfg.Faults.Clear(fault.Clients) {
		r.read(packets)
		return
	}
	for _, p := range packets {
		p.Data = bytes.Clone(p.Data)
		d.cfg.Faults.Arrive(fault.Clients, func() {
			handle, _ := datagram.HandleOf(p.Data)
			mu := &d.paths.delayed[uint8(handle)]
			mu.Lock()
			defer mu.Unlock()
			d.newDatagramReader(false).read([]socket.Packet{p})
		})
	}
}

func (d *Door) sendDatagrams(packets []socket.Packet) {
	if d.cfg.Faults.Clear(fault.Clients) {
		d.port.Send(packets)
		return
	}
	for _, p := range packets {
		p.Data = bytes.Clone(p.Data)
		d.cfg.Faults.Leave(fault.Clients, func() { d.port.Send([]socket.Packet{p}) })
	}
}

func (r *datagramReader) read(packets []socket.Packet) {
	d := r.door
	r.findPaths(packets)
	now, beat, taken, wereQuiet := d.cfg.Clock.Now(), d.beats.Load(), 0, 0
	for i, p := range r.paths {
		if next := r.paths[min(i+1, len(r.paths)-1)]; next != nil {
			next.Prefetch()
		}
		if p == nil {
			d.readOther(packets[i])
		} else if valid, quiet := r.take(p, &packets[i], now, beat); !valid {
			d.strayDatagrams.Add(1)
		} else if taken++; quiet {
			wereQuiet++
		}
	}
	clear(r.paths)
	d.paths.appends.Add(uint64(taken))
	if r.finish(); r.inRounds {
		d.poller.NoteQuiet(wereQuiet)
	}
}

// finish hands on the appends and replies that have gathered.
func (r *datagramReader) finish() {
	if r.inRounds {
		r.intake.Submit()
	} else {
		r.intake.SubmitAndSend()
	}
	r.replies.send(r.door)
	r.replies = replies{}
}

func (r *datagramReader) findPaths(packets []socket.Packet) {
	t := &r.door.paths
	t.mu.RLock()
	defer t.mu.RUnlock()
	r.paths = r.paths[:0]
	for i := range packets {
		var p *path
		if handle, ok := datagram.HandleOf(packets[i].Data); ok && uint64(handle) < uint64(len(t.byHandle)) {
			p = t.byHandle[handle]
			prefetch.Of(p).Fetch()
		}
		r.paths = append(r.paths, p)
	}
}

// readOther takes a packet that is on no path.
func (d *Door) readOther(p socket.Packet) {
	if o, err := d.passes.Opening(p.Data); err == nil {
		d.paths.enqueue(opening{o, p.Peer})
	} else if r, err := d.passes.Open(p.Data); err == nil {
		d.datagrams.Add(1)
		d.onRenewal(r, p.Peer)
	} else {
		d.answerAboutPass(p)
	}
}

func (d *Door) onRenewal(r *datagram.Request, from socket.Peer) {
	req := &pb.Request{KeyId: r.Ticket.KeyID(), ByDatagram: true, Body: &pb.Request_Renew{Renew: r.Renew}}
	if d.upstream.Barred(req.GetKeyId()) || d.refuseUnknown(req) != nil {
		return // its copy on the connection gets the refusal
	}
	d.upstream.Renewals.AddDatagram(r.Ticket, req, func(response []byte) {
		if wire.CodeOf(response) == pb.Code_CODE_UNAVAILABLE {
			return // the client tries another door in any case
		}
		if packet := r.Reply(response); packet != nil {
			d.sendDatagrams([]socket.Packet{{Data: packet, Peer: from}})
		}
	})
}
