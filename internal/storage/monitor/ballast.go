package monitor

import (
	"errors"
	"io"
	"math/rand/v2"
	"path"
	"time"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

// Another program can take the reserve. But freeing space takes a little space: a trim must be logged,
// and its runs written again. So a node whose disk is filling up holds some back in a file.
const (
	ballastBytes = 32 << 20
	// A program that goes on writing takes that too. So a second file is given up only in pieces, and only while the log cannot write.
	logBallastBytes, logPiece = 4 << 20, 128 << 10
	// BallastBelow is the free space below which it is made. It is given up below ballastNeeded.
	BallastBelow, ballastNeeded = 4 << 30, 4 << 20
	// BallastEvery is how often Adjust should be called.
	BallastEvery = 500 * time.Millisecond
)

// Ballast is that file. It lies among the spares, so a start removes it.
type Ballast struct {
	FS disk.FS
	// LogStuck, which only a server sets, reports whether a write of its log is waiting.
	LogStuck func() bool

	held   bool
	forLog int64 // the size of the second file
}

// Adjust makes the file or gives it up, as the free space calls for.
func (b *Ballast) Adjust() error {
	name := path.Join(disk.SpareDir, "ballast")
	free, err := b.FS.Free()
	switch {
	case err != nil:
	case b.held && free < ballastNeeded:
		b.held, err = false, b.FS.Remove(name)
	case !b.held && free >= Reserve+ballastBytes && free < BallastBelow:
		err = errors.Join(b.FS.MkdirAll(disk.SpareDir), disk.Replace(b.FS, name, noise(ballastBytes)))
		b.held = err == nil
	}
	if err != nil || b.LogStuck == nil {
		return err
	}
	return b.adjustForLog(name+"-log", free)
}

func (b *Ballast) adjustForLog(name string, free uint64) error {
	switch {
	case b.forLog > 0 && free < logPiece && b.LogStuck():
		f, err := b.FS.Open(name)
		if err != nil {
			return err
		}
		b.forLog -= logPiece
		return errors.Join(f.Truncate(b.forLog), f.Close())
	case b.held && b.forLog < logBallastBytes && free >= Reserve+ballastBytes+logBallastBytes:
		if err := disk.Replace(b.FS, name, noise(logBallastBytes)); err != nil {
			return err
		}
		b.forLog = logBallastBytes
	}
	return nil
}

// noise writes bytes that no file system can compress.
func noise(bytes int64) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := io.CopyN(w, rand.NewChaCha8([32]byte{}), bytes)
		return err
	}
}
