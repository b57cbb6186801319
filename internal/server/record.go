package server

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"

	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// RecordFolder returns the folder under root in which a server records its members. Unrelated clusters on one
// machine may share an id that was not generated, so their records are told apart by the path of the data folder.
func RecordFolder(root, cluster string, id uint64, dataDir string) (string, error) {
	name := fmt.Sprintf("%s.%d", cluster, id)
	if !security.IsGenerated(cluster) {
		path, err := filepath.Abs(dataDir)
		if err != nil {
			return "", err
		}
		sum := sha256.Sum256([]byte(path))
		name += fmt.Sprintf(".%x", sum[:8])
	}
	return filepath.Join(root, name), checkClusterID(cluster)
}

// HasRun reports whether the server whose RecordFolder this is has been a working member.
func HasRun(recordFolder string) bool { return consensus.HasRun(disk.Dir(recordFolder)) }
