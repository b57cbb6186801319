// Package fault makes one process's network and disk misbehave on command, without root.
package fault

import (
	"net"

	"github.com/driftproof/driftproof/internal/disk"
)

// Side says who is at the far end of a connection.
type Side uint8

// The sides are bits, so that a partition can name several.
const (
	Servers Side = 1 << iota
	Clients      // clients and gateways
)

// Injector applies the faults that a Control asks for. A nil one applies none and costs nothing.
type Injector struct{}

// FromEnv returns nil unless DRIFTPROOF_FAULTS names a control file.
func FromEnv() (*Injector, error) { return nil, nil }

// FS wraps the process's data folder.
func (inj *Injector) FS(fs disk.FS) disk.FS { return fs }

// Conn wraps a connection that was just dialled or accepted, below TLS.
func (inj *Injector) Conn(c net.Conn, far Side) net.Conn { return c }
