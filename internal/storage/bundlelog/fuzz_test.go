package bundlelog

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// FuzzDamagedSegment writes the input over a segment. No bundle may come back altered, and none that it missed may be lost.
func FuzzDamagedSegment(f *testing.F) {
	const salt, bundles = 0x0123456789abcdef, 6
	var file []byte
	var starts [bundles + 1]int
	for n := range uint64(bundles) {
		name, sum, body := bundle(n)
		file = append(append(file, make([]byte, headerSize)...), body...)
		header{name, sum, uint32(len(body))}.put(file[starts[n]:], salt)
		starts[n+1] = len(file)
	}
	f.Add([]byte{0}, uint16(starts[1]+headerSize-5), uint16(0))
	f.Add(file[:headerSize-1], uint16(starts[2]), uint16(9))
	f.Fuzz(func(t *testing.T, damage []byte, offset, cut uint16) {
		at, size := int(offset)%len(file), len(file)-int(cut)%len(file)
		fs := disk.NewMem(rand.New(rand.NewPCG(1, 0)))
		err := fs.MkdirAll(Dir)
		segment, createErr := fs.Create(segmentName(salt))
		if err = errors.Join(err, createErr); err != nil {
			t.Fatal(err)
		}
		_, err = segment.WriteAt(file, 0)
		_, damageErr := segment.WriteAt(damage, int64(at))
		if err = errors.Join(err, damageErr, segment.Truncate(int64(size)), segment.Close()); err != nil {
			t.Fatal(err)
		}
		l := open(t, fs)
		defer l.Close()
		for n := range uint64(bundles) {
			name, sum, _ := bundle(n)
			if body, err := l.Get(name, sum, nil); err == nil && wire.BundleSum(body) != sum {
				t.Fatalf("bundle %d came back altered", n)
			}
			if missed := starts[n+1] <= at || starts[n] >= at+len(damage); missed && starts[n+1] <= size && !has(l, n) {
				t.Fatalf("bundle %d is whole, and was not found", n)
			}
		}
	})
}
