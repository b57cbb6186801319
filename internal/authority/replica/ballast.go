package replica

import (
	"errors"
	"io"
	"math/rand/v2"
	"path"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

// Another program can take the reserve. But freeing space takes a little space: a trim must be logged,
// and its runs written again. So a server whose disk is filling up holds some back in a file.
const (
	ballastBytes = 32 << 20
	// It is made once less than ballastBelow is free, and given up at less than ballastNeeded.
	ballastBelow, ballastNeeded = 4 << 30, 4 << 20
)

// ballast is that file. It lies among the spares, so a start removes it.
type ballast struct {
	fs   disk.FS
	held bool
}

func (b *ballast) tend() error {
	name := path.Join(disk.SpareDir, "ballast")
	free, err := b.fs.Free()
	switch {
	case err != nil:
	case b.held && free < ballastNeeded:
		b.held, err = false, b.fs.Remove(name)
	case !b.held && free >= diskReserve+ballastBytes && free < ballastBelow:
		err = errors.Join(b.fs.MkdirAll(disk.SpareDir), disk.Replace(b.fs, name, writeBallast))
		b.held = err == nil
	}
	return err
}

// writeBallast writes bytes that no file system can compress.
func writeBallast(w io.Writer) error {
	_, err := io.CopyN(w, rand.NewChaCha8([32]byte{}), ballastBytes)
	return err
}
