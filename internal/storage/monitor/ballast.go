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
	// BallastBelow is the free space below which it is made. It is given up below ballastNeeded.
	BallastBelow, ballastNeeded = 4 << 30, 4 << 20
	// BallastEvery is how often Adjust should be called.
	BallastEvery = 500 * time.Millisecond
)

// Ballast is that file. It lies among the spares, so a start removes it.
type Ballast struct {
	FS   disk.FS
	held bool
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
		err = errors.Join(b.FS.MkdirAll(disk.SpareDir), disk.Replace(b.FS, name, writeBallast))
		b.held = err == nil
	}
	return err
}

// writeBallast writes bytes that no file system can compress.
func writeBallast(w io.Writer) error {
	_, err := io.CopyN(w, rand.NewChaCha8([32]byte{}), ballastBytes)
	return err
}
