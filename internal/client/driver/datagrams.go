package driver

import (
	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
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
			d.paths.permitted = true
		}
	}
	d.allowPaths()
}

// allowPaths follows each pass and each Welcome. A door of 0.6.0 opens a path, but drops the renewals and the pieces of appends
// that come on it. A path may lead to any door, so the client opens none until a door has said that the cluster is past such doors.
func (d *Driver) allowPaths() {
	if d.paths.permitted && d.doors.version >= version.V7 {
		d.Core.UsePaths(pathHost{d})
	}
}

func (d *Driver) onExchanged(pass *pb.Pass) {
	d.cfg.Finder.LearnRevoked(pass.GetRevoked())
	d.Lock()
	defer d.Unlock()
	d.takePass(pass)
}

func (d *Driver) onNotice(n datagram.Noticed) {
	d.Lock()
	defer d.Unlock()
	if !d.connection.datagrams.Outdated() {
		return
	}
	if d.cfg.Finder.Suspect(n.Revoked, n.Door, n.Cut); n.Stranded {
		d.doors.lackPass()
	}
}

// onDatagram leaves hooks to another goroutine, so that a slow one holds up no renewal.
func (d *Driver) onDatagram(about datagram.Renewal, response *pb.Response) {
	d.Lock()
	defer d.Unlock()
	if about.Number == 0 {
		d.doors.SecondDoorAnswered()
		return
	}
	d.Core.CopyAnswered(about.Secret, about.Number, response)
}
