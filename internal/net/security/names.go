package security

import (
	"crypto/x509"
	"fmt"
	"net"
	"slices"
)

// ServesClientsAt gives the address to which the cluster sends this node's clients, so that no reload shuts them out.
func (n *Node) ServesClientsAt(addr string) {
	n.reloading.Lock()
	defer n.reloading.Unlock()
	n.doorHost, _, _ = net.SplitHostPort(addr)
}

// keepsNames says why clients that can use a door's certificate could not use the next. If the first does not name the door's
// host, they dial one of its other names, such as a load balancer's.
func keepsNames(old, next *x509.Certificate, host string) error {
	if host == "" || next.VerifyHostname(host) == nil {
		return nil
	}
	names := slices.Clone(old.DNSNames)
	for _, ip := range old.IPAddresses {
		names = append(names, ip.String())
	}
	if old.VerifyHostname(host) == nil {
		names = []string{host}
	}
	if len(names) == 0 || slices.ContainsFunc(names, func(name string) bool { return next.VerifyHostname(name) == nil }) {
		return nil
	}
	return fmt.Errorf("it names none of %q, which they dial: issue it again, or restart the node if that is meant", names)
}
