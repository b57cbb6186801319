package consensus

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// After a reboot there is no witness, and an old data folder brings back an old list of members, which may need nobody who
// knows better. A folder that was founded a second time brings back the founders. So a server keeps the latest members in
// a record, on another disk, from when it is first sure. It writes that before it acknowledges anything under them.
//
//	version u8, CRC-32C of the rest u32, a pb.Membership
const (
	recordName    = "members"
	recordVersion = 1
	recordHeader  = 5
	// recordRetry is the pause after a write of the members has failed. The server goes on meanwhile.
	recordRetry = 10 * time.Second
	// recordHungAfter is how long a write of the record may take before the status names it, and how long a stop waits for it.
	recordHungAfter = 5 * time.Second
)

var errRecordHung = errors.New("the disk does not finish a write")

type record struct {
	kept bool
	// members are those on the disk, or nil.
	members  *pb.Membership
	failure  error
	failedAt time.Duration
	// unkept says why each of the other parts cannot be kept.
	unkept map[string]error
}

// HasRun reports whether a record's folder shows that its server has been a working member.
func HasRun(folder disk.FS) bool {
	members, err := readRecord(folder)
	return members != nil || errors.Is(err, wire.ErrGarbled)
}

// readRecord returns nil if there is none.
func readRecord(folder disk.FS) (*pb.Membership, error) {
	b, err := disk.ReadFile(folder, recordName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return parseRecord(b)
}

func parseRecord(b []byte) (*pb.Membership, error) {
	if len(b) < recordHeader || b[0] != recordVersion || le.Uint32(b[1:]) != crc32.Checksum(b[recordHeader:], castagnoli) {
		return nil, wire.ErrGarbled
	}
	return parseMembership(b[recordHeader:])
}

func writeRecord(folder disk.FS, members *pb.Membership) error {
	b := wire.AppendMessage([]byte{recordVersion, 0, 0, 0, 0}, members)
	le.PutUint32(b[1:], crc32.Checksum(b[recordHeader:], castagnoli))
	return disk.WriteFile(folder, recordName, b)
}

// readRecorded first has the log finish a write that only the record has.
func (d *Disk) readRecorded(witnessed *witnessRecord) (r recorded, err error) {
	if r.kept = d.acked.folder != nil; !r.kept {
		return r, nil
	}
	var later *redo
	if r.acked, later, r.ackedErr = readAcked(d.acked.folder); errors.Is(r.ackedErr, wire.ErrGarbled) {
		r.damaged, r.ackedErr = true, nil
	}
	if later != nil {
		r.acked, err = d.finishWrite(later, witnessed)
	}
	if r.damaged { // the next start must see that too
		d.redone = nil
	}
	r.members, r.membersErr = readRecord(d.acked.folder)
	return r, err
}

// due returns the members that the next write of a sure server must record, or nil.
func (r *record) due(c *Core) *pb.Membership {
	if !r.kept || r.members == c.members || r.failure != nil && c.time.since(r.failedAt) < recordRetry {
		return nil
	}
	return c.members
}

func (r *record) written(c *Core, job *Write) {
	switch {
	case job.members == nil:
	case job.recordErr == nil:
		r.members, r.failure = job.members, nil
	default:
		r.failure, r.failedAt = job.recordErr, c.time.age
		c.logger.Error("cannot write the record of the members", "err", r.failure)
	}
}

// note takes the outcome of a try to keep one part of the record.
func (r *record) note(c *Core, what string, failure error) {
	if failure == nil {
		delete(r.unkept, what)
		return
	} else if r.unkept[what] == nil {
		c.logger.Error("cannot write "+describePart(what), "err", failure)
	}
	r.unkept[what] = failure
}

func describePart(what string) string {
	if what == wholeRecord {
		return "its record"
	}
	return "its record of " + what
}

// holdsUp reports whether the log's writes wait for the record.
func (r *record) holdsUp() bool { return r.unkept[logProgress] != nil }

func (r *record) problem() string {
	what, failure := "the members", r.failure
	if len(r.unkept) > 0 {
		what = slices.Min(slices.Collect(maps.Keys(r.unkept)))
		failure = r.unkept[what]
	}
	switch {
	case r.holdsUp():
		return fmt.Sprintf("it cannot write its record, and acknowledges nothing until it can: %v: mend that disk, or restart the server with another record_dir and delete the old record, which holds events. "+
			"With a new record it needs the other servers or else a vouch",
			r.unkept[logProgress])
	case failure == nil:
		return ""
	}
	return fmt.Sprintf("it cannot write %s, which guards against an old disk: %v", describePart(what), failure)
}
