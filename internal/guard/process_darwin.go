package guard

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// adoptOrphans does nothing, since macOS gives every orphan to launchd. A tree knows them by their groups.
func adoptOrphans() error { return nil }

// listProcesses skips none, since one call returns them all.
func listProcesses(map[int]bool) (all []process, skipped map[int]bool, err error) {
	const zombie = 5 // SZOMB
	infos, err := unix.SysctlKinfoProcSlice("kern.proc.all")
	for _, info := range infos {
		all = append(all, process{int(info.Proc.P_pid), int(info.Eproc.Ppid), int(info.Eproc.Pgid), info.Proc.P_stat == zombie})
	}
	return all, map[int]bool{}, err
}

// newestID is unknown, so no process is read by itself.
func newestID() int                   { return 0 }
func readProcess(int) (process, bool) { return process{}, false }

// backstop does nothing, since macOS cannot be told to send SIGKILL when a file closes or a timer fires.
type backstop struct{}

func newBackstop() (*backstop, error)  { return &backstop{}, nil }
func (*backstop) add(int)              {}
func (*backstop) set(map[int]bool)     {}
func (*backstop) fireIn(time.Duration) {}

// childrenBut finds nothing, since the list of processes hides none here.
func childrenBut(int, map[int]bool) []process { return nil }

func ownMark() uint64           { return 0 }
func setMark(int, uint64) error { return errors.ErrUnsupported }
