package fault

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Env names the variable that holds the path of a process's control file.
const Env = "DRIFTPROOF_FAULTS"

// Options say what a process must be ready for. They are fixed for the life of a control file.
type Options struct {
	// Undo is a folder outside the data folder but on its file system. If it is set, the process keeps
	// there what LosePower and RollBack need, and a failed sync loses the writes that it covered.
	Undo string
	// Keep is the greatest age that RollBack will be asked for.
	Keep time.Duration
}

// switches is the start of a control file, which both processes map. The options follow, as JSON.
type switches struct {
	magic     uint64
	network   atomic.Uint64 // a packed Network
	syncDelay atomic.Int64
	full      atomic.Bool
	failSyncs atomic.Bool
}

const (
	magic        = 0x01_746c756166_7064 // "dpfault", version 1
	switchesSize = int(unsafe.Sizeof(switches{}))
)

// Network is the state of one process's network. The zero value is a healthy one.
type Network struct {
	// Nothing that the process sends reaches the sides in CutOut, and nothing from those in CutIn reaches it.
	CutOut, CutIn Side
	// Delay is added each way.
	Delay time.Duration
}

func (n Network) pack() uint64 { return uint64(n.Delay)<<4 | uint64(n.CutIn)<<2 | uint64(n.CutOut) }

func (s *switches) net() Network {
	w := s.network.Load()
	return Network{CutOut: Side(w & 3), CutIn: Side(w >> 2 & 3), Delay: time.Duration(w >> 4)}
}

// Control sets the faults of the process that is started with Env naming its file. It works while
// that process is stopped, and its settings outlast a restart.
type Control struct {
	*switches
	mapped []byte
}

// CreateControl writes a control file with no fault set.
func CreateControl(path string, o Options) (*Control, error) {
	options, err := json.Marshal(o)
	if err != nil {
		return nil, err
	}
	if err := os.WriteFile(path, append(make([]byte, switchesSize), options...), 0o600); err != nil {
		return nil, err
	}
	c, err := mapControl(path)
	if err != nil {
		return nil, err
	}
	c.magic = magic
	return c, nil
}

func mapControl(path string) (*Control, error) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() <= int64(switchesSize) {
		return nil, errNotControl
	}
	mapped, err := unix.Mmap(int(f.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("mapping %s: %w", path, err)
	}
	return &Control{switches: (*switches)(unsafe.Pointer(&mapped[0])), mapped: mapped}, nil
}

var errNotControl = errors.New("not a fault control file of this version")

// SetNetwork cuts, slows or heals the process's network.
func (c *Control) SetNetwork(n Network) { c.network.Store(n.pack()) }

// SetSyncDelay makes each sync that starts from now on take d longer.
func (c *Control) SetSyncDelay(d time.Duration) { c.syncDelay.Store(int64(d)) }

// SetFull makes every write that needs new space fail. As on a real disk, overwriting still works.
func (c *Control) SetFull(full bool) { c.full.Store(full) }

// SetFailSyncs makes the syncs of files fail.
func (c *Control) SetFailSyncs(fail bool) { c.failSyncs.Store(fail) }

// Close unmaps the file. The Control must not be used afterward.
func (c *Control) Close() error { return unix.Munmap(c.mapped) }
