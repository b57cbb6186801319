package wal

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"syscall"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

// A synced write that has turned into zeros, or has been cut off, looks like one that a power cut
// tore. Other servers make up for that. A log that has none notes its last synced write in a second file:
//
//	version u8, the fields of Mark as u64, CRC-32C u32
const (
	receiptName    = logDir + "/receipt"
	receiptVersion = 1
	receiptSize    = 1 + 2*8 + 4
)

// WriteReceipt syncs a note that the last write was synced, so that Open never leaves that write out in silence.
// Its errors are like those of Save.
func (l *Log) WriteReceipt() error {
	l.writing.Lock()
	defer l.writing.Unlock()
	if err := l.Err(); err != nil {
		return err
	}
	mark := l.Mark()
	b := le.AppendUint64(le.AppendUint64(append(make([]byte, 0, receiptSize), receiptVersion), mark.Run), mark.Writes)
	b = le.AppendUint32(b, crc32.Checksum(b, castagnoli))
	err := l.openReceipt()
	if err == nil {
		_, err = l.receipt.WriteAt(b, 0)
	}
	if errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("wal: free some space on the disk: %w", err)
	}
	if err == nil {
		err = l.receipt.Sync()
	}
	if err != nil {
		return l.poison(final(err))
	}
	return nil
}

func (l *Log) openReceipt() error {
	if l.receipt != nil {
		return nil
	}
	file, err := l.fs.Open(receiptName)
	if errors.Is(err, fs.ErrNotExist) {
		if file, err = l.fs.Create(receiptName); err == nil {
			if err = l.fs.SyncDir(logDir); err != nil {
				return final(errors.Join(err, file.Close()))
			}
		}
	}
	if err == nil {
		l.receipt = file
	}
	return err
}

// readReceipt returns zeros if there is none, or it is damaged. The log itself then has to be whole.
func readReceipt(folder disk.FS) (Mark, error) {
	file, err := folder.Open(receiptName)
	if errors.Is(err, fs.ErrNotExist) {
		return Mark{}, nil
	} else if err != nil {
		return Mark{}, err
	}
	var b [receiptSize]byte
	if _, err := file.ReadAt(b[:], 0); errors.Is(err, syscall.EIO) {
		return Mark{}, errors.Join(errUnreadable, file.Close())
	} else if err != nil && !errors.Is(err, io.EOF) {
		return Mark{}, errors.Join(err, file.Close())
	}
	if b[0] != receiptVersion || le.Uint32(b[17:]) != crc32.Checksum(b[:17], castagnoli) {
		return Mark{}, file.Close()
	}
	return Mark{le.Uint64(b[1:]), le.Uint64(b[9:])}, file.Close()
}
