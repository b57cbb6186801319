// Package radix sorts numbers by some of their bits, several times as fast as comparing them would.
package radix

import "slices"

const (
	digit = 11
	// A pass over so many keys takes about as long as compressing as many bytes.
	keysAtOnce = 32 << 10
)

// Sort is a stable sort by the bits from low upwards, of which those from high on are zero. spare must have room for the keys. It returns the
// slice that ends up with them, and the other one. It tells worked of every few keys that it has passed over.
func Sort(keys, spare []uint64, low, high int, worked func(keys int)) (sorted, other []uint64) {
	spare = spare[:len(keys)]
	for shift := uint(low); int(shift) < high; shift += digit {
		var starts [1 << digit]uint32
		for some := range slices.Chunk(keys, keysAtOnce) {
			for _, k := range some {
				starts[k>>shift%(1<<digit)]++
			}
			worked(len(some))
		}
		sum := uint32(0)
		for i, n := range starts {
			starts[i], sum = sum, sum+n
		}
		for some := range slices.Chunk(keys, keysAtOnce) {
			for _, k := range some {
				at := &starts[k>>shift%(1<<digit)]
				spare[*at] = k
				*at++
			}
			worked(len(some))
		}
		keys, spare = spare, keys
	}
	return keys, spare
}
