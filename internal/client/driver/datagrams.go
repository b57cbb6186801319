package driver

import (
	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/pb"
)

// takePass lets renewals and small appends go as datagrams from now on. The lock is held.
func (d *Driver) takePass(pass *pb.Pass) {
	if pass == nil || d.cfg.DialDatagrams == nil {
		return
	}
	if d.doors.needsPass = false; d.connection.datagrams == nil {
		d.connection.datagrams = datagram.NewSender(datagram.Config{Dial: d.cfg.DialDatagrams, Doors: d.cfg.Finder.Known, Reorder: d.cfg.Finder.AcrossZones,
			Answered: d.onDatagram, Exchanged: d.onExchanged, Noticed: d.onNotice, Clock: d.cfg.Clock})
	}
	if d.connection.datagrams.DropOutdated(pass) {
		d.paths.close()
		defer d.Core.Doors().ReplacePath()
		d.Core.PassReplaced()
	}
	if d.connection.datagrams.SetSpare(pass, d.Door()); d.connection.datagrams.SetPass(pass) {
		d.Core.UseDatagrams(d.connection.datagrams.Send)
		if len(pass.GetPermit()) > 0 {
			d.cfg.Finder.ClearSuspects() // such a pass comes after the true list
			d.Core.UsePaths(pathHost{d})
		}
	}
}

func (d *Driver) onExchanged(pass *pb.Pass) {
	d.cfg.Finder.LearnRevoked(pass.GetRevoked())
	d.Lock()
	defer d.Unlock()
	d.takePass(pass)
}

func (d *Driver) onNotice(revoked []uint64, stranded bool) {
	d.Lock()
	defer d.Unlock()
	if !d.connection.datagrams.Outdated() {
		return
	}
	if d.cfg.Finder.Suspect(revoked); stranded {
		d.doors.lackPass()
	}
}

// onDatagram leaves hooks to another goroutine, so that a slow one holds up no renewal.
func (d *Driver) onDatagram(about datagram.Renewal, response *pb.Response) {
	d.Lock()
	defer d.Unlock()
	d.Core.CopyAnswered(about.Secret, about.Number, response)
}
