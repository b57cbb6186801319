// Package forget shows how to erase the personal data of one parcel, which no trim can single out. Each parcel's is encrypted under a
// key of its own, and to delete that key erases it from every stream, backup and export at once. docs/operate/erasure.md explains it.
package forget

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// ErrForgotten means that the parcel's key has been deleted.
var ErrForgotten = errors.New("the parcel's personal data has been erased")

// Keys is a folder with a file for each parcel. In production, use a table in a database. Keep it out of Driftproof,
// and keep its own backups no longer than an erasure may take.
type Keys string

const keyBytes = 32

func (k Keys) path(parcel string) string {
	return filepath.Join(string(k), fmt.Sprintf("%x", sha256.Sum256([]byte(parcel))))
}

// put makes a parcel's file durable. With os.Link it leaves one that exists, and with os.Rename it replaces it.
func (k Keys) put(parcel string, key []byte, publish func(from, to string) error) error {
	file, err := os.CreateTemp(string(k), ".new")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(key)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	} else if err := publish(file.Name(), k.path(parcel)); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	folder, err := os.Open(string(k))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

func (k Keys) cipher(parcel string) (cipher.AEAD, error) {
	key, err := os.ReadFile(k.path(parcel))
	if err != nil {
		return nil, err
	} else if len(key) == 0 {
		return nil, ErrForgotten
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// Seal encrypts a personal field. Each call gives other bytes, so a producer that uses it must resume after a crash, and not replay.
func (k Keys) Seal(parcel string, field []byte) ([]byte, error) {
	key := make([]byte, keyBytes)
	rand.Read(key)
	if err := k.put(parcel, key, os.Link); err != nil {
		return nil, err
	}
	c, err := k.cipher(parcel)
	if err != nil {
		return nil, err
	}
	return c.Seal(nil, nil, field, nil), nil
}

// Open decrypts what Seal has given.
func (k Keys) Open(parcel string, sealed []byte) ([]byte, error) {
	c, err := k.cipher(parcel)
	if err != nil {
		return nil, err
	}
	return c.Open(nil, nil, sealed, nil)
}

// Forget deletes a parcel's key. It leaves an empty file, so that a late scan gets no new one.
func (k Keys) Forget(parcel string) error { return k.put(parcel, nil, os.Rename) }
