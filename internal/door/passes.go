package door

import (
	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/pb"
)

// learnOwnSecret follows the node's certificate. Without TLS nobody can be revoked, and clients need no spare passes.
func (d *Door) learnOwnSecret() {
	if node := d.cfg.Credentials; node != nil {
		d.passes.LearnOwn(node.OwnSecret(), node.Holder())
	}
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

// followLeadersPasses closes all paths when a generation of secrets ends, since a revoked node may have opened any of them.
func (d *Door) followLeadersPasses(t *pb.Topology) {
	d.revoked.Store(new(security.HoldersNamed(t.GetRevocations().GetRevoked())))
	if !d.passes.Learn(t.GetPassSecret(), true) {
		return
	}
	if closed := d.expirePaths(d.beats.Load()); len(closed) > 0 {
		go d.sendNotices(closed)
	}
}

func (d *Door) sendNotices(closed []*path) {
	var notices []socket.Packet
	for _, p := range closed {
		if p.mu.Lock(); !d.passes.Takes(p.ticket) {
			notices = append(notices, socket.Packet{Data: datagram.Notice(p.ticket, d.revokedHolders(), datagram.MaxSize), Peer: p.peer})
		}
		p.mu.Unlock()
	}
	d.sendDatagrams(notices)
}

func (d *Door) revokedHolders() []uint64 {
	if holders := d.revoked.Load(); holders != nil {
		return *holders
	}
	return nil
}

// answerAboutPass takes a packet that no pass in force has sealed. Only a door that hears the leader knows which are in force.
func (d *Door) answerAboutPass(p socket.Packet) {
	answer := d.passes.NoticeFor(p.Data, d.revokedHolders())
	if e, err := d.passes.Exchange(p.Data); err != nil {
		d.strayDatagrams.Add(1)
	} else if !d.refusesPath(e.KeyID, e.Permit) {
		answer = e.Reply(d.revokedHolders())
	}
	if answer != nil && d.InTouch() {
		d.sendDatagrams([]socket.Packet{{Data: answer, Peer: p.Peer}})
	}
}
