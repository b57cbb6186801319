package dial

import "slices"

// Known returns every address that the client may use, in a random order within each group.
func (f *Finder) Known() (servers, others []string) {
	addrs := f.candidates()
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, addr := range addrs {
		if slices.Contains(f.servers, addr) {
			servers = append(servers, addr)
		} else {
			others = append(others, addr)
		}
	}
	return servers, others
}
