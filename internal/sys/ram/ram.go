// Package ram says how much memory the process may use.
package ram

import (
	"io/fs"
	"os"
	"path"
	"runtime/debug"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Limit returns the least of the machine's memory, the limits of the process and of its cgroups, and GOMEMLIMIT, in bytes.
func Limit() uint64 {
	least := uint64(debug.SetMemoryLimit(-1))
	if limit := new(unix.Rlimit); unix.Getrlimit(unix.RLIMIT_DATA, limit) == nil {
		least = min(least, limit.Cur)
	}
	return lower(least, os.DirFS("/"))
}

// lower lowers a limit to those that Linux shows in its files. A file that is missing, or has "max", sets none.
func lower(least uint64, root fs.FS) uint64 {
	read := func(name string) string {
		text, _ := fs.ReadFile(root, name)
		return string(text)
	}
	lowerTo := func(number string, unit uint64) {
		if n, err := strconv.ParseUint(strings.TrimSpace(number), 10, 64); err == nil && n > 0 {
			least = min(least, n*unit)
		}
	}
	if words := strings.Fields(read("proc/meminfo")); len(words) > 1 && words[0] == "MemTotal:" {
		lowerTo(words[1], 1<<10)
	}
	for line := range strings.Lines(read("proc/self/cgroup")) {
		_, line, _ = strings.Cut(strings.TrimSpace(line), ":")
		controllers, cgroup, _ := strings.Cut(line, ":")
		file := map[string]string{"": "memory.max", "memory": "memory.limit_in_bytes"}[controllers] // of version 2, and of version 1
		for dir := path.Join("/", cgroup); file != ""; dir = path.Dir(dir) {
			if lowerTo(read(path.Join("sys/fs/cgroup", controllers, dir, file)), 1); dir == "/" {
				break
			}
		}
	}
	return least
}
