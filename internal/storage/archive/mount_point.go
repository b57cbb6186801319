package archive

import "path/filepath"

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
