//go:build !linux

package identity

import (
	"errors"
	"os"
)

var errNotLinux = errors.New("a worker's death can be proved only on Linux")

func bootID() (string, error) { return "", errNotLinux }

func lockLocal(*os.File) (device, inode uint64, err error) { return 0, 0, errNotLinux }
