//go:build linux

package main

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// callers finds which of the run's own children opened a connection, since TLS hides that. It has to look at every
// socket of every child. Hundreds of connections come at once when all servers restart, so they share each search.
type callers struct {
	// running returns the name of each running process, by its id.
	running  func() map[int]string
	searches atomic.Uint64 // that have begun

	searching sync.Mutex
	owners    map[ends]string // as of the last search
}

type ends struct{ from, to string }

func (c *callers) caller(from, to net.Addr) string {
	before := c.searches.Load()
	c.searching.Lock()
	defer c.searching.Unlock()
	if c.searches.Load() == before { // an earlier search may have missed this socket
		c.searches.Add(1)
		c.owners = map[ends]string{}
		for pid, name := range c.running() {
			for _, socket := range socketsOf(pid) {
				c.owners[socket] = name
			}
		}
	}
	return cmp.Or(c.owners[ends{from.String(), to.String()}], stranger)
}

func socketsOf(pid int) (sockets []ends) {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(process)
	dir := fmt.Sprintf("/proc/%d/fd/", pid)
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		if link, _ := os.Readlink(dir + file.Name()); !strings.HasPrefix(link, "socket:") {
			continue
		}
		number, _ := strconv.Atoi(file.Name())
		fd, err := unix.PidfdGetfd(process, number, 0)
		if err != nil {
			continue
		}
		local, _ := unix.Getsockname(fd)
		remote, _ := unix.Getpeername(fd)
		unix.Close(fd)
		sockets = append(sockets, ends{addrOf(local), addrOf(remote)})
	}
	return sockets
}

func addrOf(socket unix.Sockaddr) string {
	if ip, ok := socket.(*unix.SockaddrInet4); ok {
		return (&net.TCPAddr{IP: ip.Addr[:], Port: ip.Port}).String()
	}
	return ""
}
