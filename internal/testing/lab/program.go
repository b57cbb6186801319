package lab

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"slices"
)

// foundWithProgram has Options.Program found a server in dir, since it may not know the formats that this commit writes.
func (h *host) foundWithProgram(p *process, dir string) error {
	args := []string{"found", "--dir", dir}
	for i, flag := range p.args {
		if slices.Contains([]string{"--cluster", "--member", "--id"}, flag) {
			args = append(args, flag, p.args[i+1])
		}
	}
	if h.access.Key != "" {
		args = append(args, "--admin-key-hash", fmt.Sprintf("%x", sha256.Sum256([]byte(h.access.Key))))
	}
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	cmd := exec.Command(h.Program, args...)
	cmd.Env = append(inheritedEnv(), "DRIFTPROOF_ALONE=true") // which only a cluster of one needs, and earlier releases ignore
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("founding %s with %s: %w: %s", p.name, h.Program, err, output)
	}
	return nil
}
