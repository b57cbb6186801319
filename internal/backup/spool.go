package backup

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"
)

// spoolMemory is how much a spool holds before it needs a file.
const spoolMemory = 32 << 20

// spool holds bytes for a while. Its file is encrypted with a key that only this process has, since a backup that goes to a pipe
// may be meant to reach no disk in the clear.
type spool struct {
	scratch func() (Scratch, error)
	size    int64
	memory  []byte // until there is a file
	file    Scratch
	key     cipher.Block
}

func (s *spool) Write(b []byte) (int, error) {
	if s.file == nil && len(s.memory)+len(b) <= spoolMemory {
		s.memory, s.size = append(s.memory, b...), s.size+int64(len(b))
		return len(b), nil
	}
	if err := s.spill(slices.Concat(s.memory, b)); err != nil {
		return 0, fmt.Errorf("writing a temporary file: %w", err)
	}
	return len(b), nil
}

// spill writes bytes that begin with those in memory.
func (s *spool) spill(b []byte) (err error) {
	if s.file == nil {
		key := make([]byte, 32)
		_, _ = rand.Read(key) // it never fails
		if s.key, err = aes.NewCipher(key); err != nil {
			return err
		} else if s.file, err = s.scratch(); err != nil {
			return err
		}
		s.memory, s.size = nil, 0
	}
	s.crypt(b, s.size)
	n, err := s.file.WriteAt(b, s.size)
	s.size += int64(n)
	return err
}

func (s *spool) ReadAt(b []byte, offset int64) (int, error) {
	if s.file == nil {
		return bytes.NewReader(s.memory).ReadAt(b, offset)
	}
	n, err := s.file.ReadAt(b, offset)
	s.crypt(b[:n], offset)
	return n, err
}

// crypt encrypts or decrypts the bytes at an offset.
func (s *spool) crypt(b []byte, offset int64) {
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(s.key, counter[:])
	stream.XORKeyStream(skipped[:], skipped[:uint64(offset)%aes.BlockSize])
	stream.XORKeyStream(b, b)
}

// empty drops all that the spool holds.
func (s *spool) empty() {
	if s.file != nil {
		_ = s.file.Close() // nothing in it is needed any more
	}
	*s = spool{scratch: s.scratch, memory: s.memory[:0]}
}
