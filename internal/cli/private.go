package cli

import (
	"fmt"
	"os"
)

// privateStdout is called before a secret is printed. If standard output is a file that every user
// can read, as after a shell's `> file`, it closes that file to all but its owner.
func privateStdout() error {
	if info, err := os.Stdout.Stat(); err == nil && info.Mode().IsRegular() && info.Mode()&0o004 != 0 {
		if err := os.Stdout.Chmod(0o600); err != nil {
			return fmt.Errorf("every user can read the output file, and that cannot be changed; use another file or a pipe: %w", err)
		}
	}
	return nil
}
