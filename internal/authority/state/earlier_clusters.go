package state

import (
	"fmt"
	"strings"

	"github.com/driftproof/driftproof/internal/pb"
)

// A restore leaves the earlier cluster's folders and archive as they are. That cluster may still run, and they may hold the only copy of what came
// after the backup. So no erasure deletes them, and each says so.

// NameEarlierCluster follows Begin. It records whose backup this was, and the subfolders of its archive.
func (re Restore) NameEarlierCluster(id string, archiveFolders []string) {
	e := re.m.restoredEpochs.Last() // which Begin has just made
	e.EarlierCluster, e.EarlierArchive = id, archiveFolders
}

// EarlierClusters describes what may be left of each cluster that this one descends from, oldest first.
func (m *Machine) EarlierClusters() (left []string) {
	var unnamed bool
	for _, e := range m.allEpochs() {
		switch id, folders := e.GetEarlierCluster(), e.GetEarlierArchive(); {
		case len(folders) > 0:
			left = append(left, fmt.Sprintf("the data folders and records of cluster %s, and its archive in the subfolder %s", id, strings.Join(folders, " and ")))
		case id != "":
			left = append(left, fmt.Sprintf("the data folders and records of cluster %s, and any subfolder of that name in an archive", id))
		case isRestore(e) && !unnamed: // by an earlier release
			left, unnamed = append(left, "the data folders, records and archive of an earlier cluster, whose id is not known"), true
		}
	}
	return left
}

func isRestore(e *pb.Epoch) bool { return e.GetIndex() == 0 && e.GetId() == e.GetTokenFloor() }
