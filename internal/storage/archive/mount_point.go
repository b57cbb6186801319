package archive

import (
	"os"
	"path/filepath"
	"strings"
)

// MountPoint returns where the file system that has a path is mounted, or "" if that is not known. The path need not exist.
func MountPoint(path string) string {
	mounts, _ := readTable(mountTable)
	for path = resolve(path); mounts[path] == ""; path = filepath.Dir(path) {
		if path == filepath.Dir(path) {
			return ""
		}
	}
	return path
}

// MountRoot returns which folder of its file system a mount point shows, or "" if that is not known. A bind mount may show any.
func MountRoot(mountPoint string) string {
	table, _ := os.ReadFile("/proc/self/mountinfo")
	return mountRoot(string(table), mountPoint)
}

// mountRoot takes the last mount there, which hides the others.
func mountRoot(table, mountPoint string) (root string) {
	for line := range strings.Lines(table) {
		if fields := strings.Fields(line); len(fields) > 4 && strings.ReplaceAll(fields[4], `\040`, " ") == mountPoint {
			root = fields[3]
		}
	}
	return root
}
