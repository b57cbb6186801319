package fault

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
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
	// Zone, if set, says which other processes are far away.
	Zone *Zone
	// RecordDelay is added to each sync of a server's record, which is on another disk than its data and shares none of its faults.
	RecordDelay time.Duration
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

// links is a second mapped file, beside the control file. The programs of earlier releases take the same switches and
// know nothing of this file, so one driftlab can strike them too.
type links struct {
	opened        atomic.Bool
	crossed       atomic.Uint64 // bytes
	loss, reorder atomic.Uint64 // the bits of a float64
	mtu, rebind   atomic.Int64
}

func (l *links) udp() UDP {
	return UDP{math.Float64frombits(l.loss.Load()), math.Float64frombits(l.reorder.Load()), int(l.mtu.Load()), time.Duration(l.rebind.Load())}
}

// Network is the state of one process's network. The zero value is a healthy one.
type Network struct {
	// Nothing that the process sends reaches the sides in CutOut, and nothing from those in CutIn reaches it.
	CutOut, CutIn Side
	// CutTo and CutFrom are the same for other zones.
	CutTo, CutFrom ZoneSet
	// Delay is added each way.
	Delay time.Duration
}

// maxDelay is nearly five hours.
const maxDelay = 1<<44 - 1

func (n Network) pack() uint64 {
	return uint64(n.CutTo)<<56 | uint64(n.CutFrom)<<48 | uint64(min(n.Delay, maxDelay))<<4 | uint64(n.CutIn)<<2 | uint64(n.CutOut)
}

func (n Network) cutsOut(far Side, d distance) bool {
	return n.CutOut.covers(far) || n.CutTo&d.zone != 0
}
func (n Network) cutsIn(far Side, d distance) bool {
	return n.CutIn.covers(far) || n.CutFrom&d.zone != 0
}

func (s *switches) net() Network {
	w := s.network.Load()
	return Network{CutOut: Side(w & 3), CutIn: Side(w >> 2 & 3), Delay: time.Duration(w >> 4 & maxDelay), CutFrom: ZoneSet(w >> 48), CutTo: ZoneSet(w >> 56)}
}

// Control sets the faults of the process that is started with Env naming its file. It works while
// that process is stopped, and its settings outlast a restart.
type Control struct {
	*switches
	links               *links
	mapped, mappedLinks []byte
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
	if err := errors.Join(os.RemoveAll(path+linksSuffix), c.mapLinks(path)); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

const linksSuffix = ".links"

// mapLinks makes the file if there is none.
func (c *Control) mapLinks(path string) error {
	const size = int(unsafe.Sizeof(links{}))
	f, err := os.OpenFile(path+linksSuffix, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := f.Truncate(int64(size)); err != nil {
		return err
	}
	if c.mappedLinks, err = unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
		return fmt.Errorf("mapping %s: %w", f.Name(), err)
	}
	c.links = (*links)(unsafe.Pointer(&c.mappedLinks[0]))
	return nil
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

// SetUDP changes the path of the sockets that the process gets from Injector.Datagrams.
func (c *Control) SetUDP(u UDP) {
	c.links.loss.Store(math.Float64bits(u.Loss))
	c.links.reorder.Store(math.Float64bits(u.Reorder))
	c.links.mtu.Store(int64(u.MTU))
	c.links.rebind.Store(int64(u.RebindEvery))
}

// KnowsZones reports whether a program that heeds Options.Zone has opened the file.
func (c *Control) KnowsZones() bool { return c.links.opened.Load() }

// CrossZoneBytes returns how much the process has sent to other zones, in all its starts, without the headers of
// IP, TCP and UDP. For a client that includes the datagrams that it got from them.
func (c *Control) CrossZoneBytes() uint64 { return c.links.crossed.Load() }

// SetSyncDelay makes each sync that starts from now on take d longer.
func (c *Control) SetSyncDelay(d time.Duration) { c.syncDelay.Store(int64(d)) }

// SetFull makes every write that needs new space fail. As on a real disk, overwriting still works.
func (c *Control) SetFull(full bool) { c.full.Store(full) }

// SetFailSyncs makes the syncs of files fail.
func (c *Control) SetFailSyncs(fail bool) { c.failSyncs.Store(fail) }

// Close unmaps the file. The Control must not be used afterward.
func (c *Control) Close() error {
	err := unix.Munmap(c.mapped)
	if c.mappedLinks != nil {
		err = errors.Join(err, unix.Munmap(c.mappedLinks))
	}
	return err
}
