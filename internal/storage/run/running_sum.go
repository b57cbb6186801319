package run

import "hash/crc32"

// runningSum is the CRC-32C of some bytes, of which it need see only the checksums of the pieces.
type runningSum struct {
	crc uint32
	// shifts has, by a piece's size, the factor by which that moves the checksum of what came before it.
	shifts map[uint64]uint32
}

func (s *runningSum) Write(b []byte) (int, error) {
	s.crc = crc32.Update(s.crc, castagnoli, b)
	return len(b), nil
}

func (s *runningSum) add(sum uint32, size uint64) {
	shift, known := s.shifts[size]
	if !known {
		const one, oneByte = 1 << 31, 1 << 23
		shift = one
		for power, rest := uint32(oneByte), size; rest > 0; power, rest = times(power, power), rest>>1 {
			if rest&1 == 1 {
				shift = times(shift, power)
			}
		}
		if s.shifts == nil {
			s.shifts = map[uint64]uint32{}
		}
		s.shifts[size] = shift
	}
	s.crc = times(s.crc, shift) ^ sum
}

// times multiplies two polynomials modulo the checksum's. The highest bit is the constant term.
func times(a, b uint32) (product uint32) {
	for ; a != 0; a, b = a<<1, b>>1^crc32.Castagnoli*(b&1) {
		product ^= b * (a >> 31)
	}
	return product
}
