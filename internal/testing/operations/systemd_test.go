package operations

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/driftproof/driftproof/internal/local"
)

func TestEveryNodeTellsSystemdOfItsStart(t *testing.T) {
	t.Parallel()
	dir, err := os.MkdirTemp("", "") // a socket's path must be short
	check(t, err)
	defer os.RemoveAll(dir)
	systemd, err := net.ListenPacket("unixgram", filepath.Join(dir, "notify"))
	check(t, err)
	defer systemd.Close()
	c := open(t, local.Config{Servers: 1, Gateways: 1, StorageSets: 1})
	for _, n := range c.Nodes() {
		n.Env = append(n.Env, "NOTIFY_SOCKET="+systemd.LocalAddr().String())
		check(t, n.Start(deadline(t)))
		end, _ := deadline(t).Deadline()
		check(t, systemd.SetReadDeadline(end))
		said := make([]byte, 100)
		if size, _, err := systemd.ReadFrom(said); string(said[:size]) != "READY=1" {
			t.Fatalf("%s, running alone, said %q (%v)", n.Name, said[:size], err)
		}
		n.Kill()
	}
}

func TestSystemdCanTellAWrongConfigFromACrash(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "driftproof.toml")
	check(t, os.WriteFile(file, []byte(`archiv = "/mnt"`), 0o600))
	for _, c := range []struct {
		socket, command, cause string
		code                   int
	}{
		{"unused", "server", `unknown key "archiv"`, 78},
		{"unused", "storage", `unknown key "archiv"`, 78},
		{"unused", "gateway", `unknown key "archiv"`, 78},
		{"unused", "status", "unknown flag", 2},
		{"", "server", `unknown key "archiv"`, 2},
	} {
		cmd := command([]string{"NOTIFY_SOCKET=" + c.socket}, c.command, "--config", file)
		if fails(t, cmd, c.cause); cmd.ProcessState.ExitCode() != c.code {
			t.Errorf("%+v: it exited with %d", c, cmd.ProcessState.ExitCode())
		}
	}
}
