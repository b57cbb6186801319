package operations

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/local"
)

// The command picks the cluster that has most of its addresses, and then opens another connection for the backup.
func TestABackupWithNoExpectedIDIsOfTheClusterThatTheCommandChose(t *testing.T) {
	own, stranger := start(t, local.Config{Servers: 3}), start(t, local.Config{Servers: 1})
	id := own.healthy().Cluster
	stranger.healthy()
	addrs := strings.Join(append(stranger.Addrs(), own.Addrs()...), ",")
	out, err := command([]string{"DRIFTPROOF_ADDR=" + addrs}, "backup", "--new-folder", "--no-discovery", filepath.Join(t.TempDir(), "backup")).CombinedOutput()
	check(t, contains(string(out), "cluster "+id))
	check(t, err)
}
