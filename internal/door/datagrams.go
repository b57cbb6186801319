package door

import (
	"context"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/fault"
)

// ServeDatagrams takes renewals from a port, in the background, until the door closes. What is not
// authenticated gets no answer.
func (d *Door) ServeDatagrams(port socket.Port) {
	context.AfterFunc(d.ctx, port.Close)
	read := func(packets []socket.Packet) {
		for _, p := range packets {
			r, err := d.passes.Open(p.Data)
			if err != nil {
				d.strayDatagrams.Add(1)
				continue
			}
			d.datagrams.Add(1)
			d.cfg.Faults.Arrive(fault.Clients, func() { d.onDatagram(r, port, p.Peer) })
		}
	}
	d.tasks.Go(func() { port.Serve(d.poller, func(bool) socket.PacketReader { return read }) })
}

func (d *Door) learnPassSecrets(t *pb.Topology) {
	for _, secret := range t.GetKeptPassSecrets() {
		d.passes.Learn(secret, false)
	}
	d.passes.Learn(t.GetPassSecret(), false)
	if d.cfg.Voter != nil {
		d.cfg.Voter.KeepPassSecret(t.GetPassSecret())
	}
}

func (d *Door) onDatagram(r *datagram.Request, port socket.Port, from socket.Peer) {
	req := &pb.Request{KeyId: r.Ticket.KeyID(), ByDatagram: true, Body: &pb.Request_Renew{Renew: r.Renew}}
	if d.refuseUnknown(req) != nil {
		return // its copy on the connection gets the refusal
	}
	d.upstream.Renewals.AddDatagram(r.Ticket, req, func(response []byte) {
		if wire.CodeOf(response) == pb.Code_CODE_UNAVAILABLE {
			return // the client tries another door in any case
		}
		if packet := r.Reply(response); packet != nil {
			d.cfg.Faults.Leave(fault.Clients, func() { port.Send([]socket.Packet{{Data: packet, Peer: from}}) })
		}
	})
}
