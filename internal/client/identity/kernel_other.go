//go:build !linux

package identity

import (
	"fmt"
	"os"
)

var errNotLinux = fmt.Errorf("except on Linux, a file system is %w", ErrNotLocal)

func bootID() (string, error) { return "", errNotLinux }

func lockLocal(*os.File) (device, inode uint64, err error) { return 0, 0, errNotLinux }
