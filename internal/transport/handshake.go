package transport

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/driftproof/driftproof/internal/fault"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/security"
	"github.com/driftproof/driftproof/internal/socket"
	"github.com/driftproof/driftproof/internal/wire"
)

// The node that dials sends a hello frame, which names the server that it wants. That server answers
// with a hello of its own. Any other answers with an Error frame, which a client that came to the
// wrong port can read too.
const (
	typeHello    wire.Type = 254
	maxHandshake           = 4 << 10
	// typeFirstHello opens version 1 of the protocol between nodes, which names no receiver.
	typeFirstHello wire.Type = 255
	// protocolVersion covers the handshake and all services.
	protocolVersion = 3
	helloFixed      = 2 + 3*8
)

// A hello's body is: protocol version u8, service u8, the receiver's id u64, the sender's process u64
// and id u64, cluster id.
type hello struct {
	service Service
	to      uint64
	process uint64
	from    security.Identity
}

func (h hello) encode() []byte {
	b := []byte{protocolVersion, byte(h.service)}
	for _, n := range [...]uint64{h.to, h.process, h.from.Server} {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	return append(b, h.from.Cluster...)
}

func (n *Network) sayHello(conn net.Conn, svc Service, to uint64) error {
	h := hello{svc, to, n.process, security.Identity{Cluster: n.config.Cluster, Server: n.config.Self}}
	_, err := conn.Write(wire.AppendFrame(nil, typeHello, h.encode()))
	return err
}

// greet is the dialling side of the handshake. It closes raw if it fails.
func (n *Network) greet(raw net.Conn, to *pb.Member, svc Service) (_ net.Conn, err error) {
	conn, certified, err := n.secure(raw, tls.Client)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = conn.Close()
		}
	}()
	want := security.Identity{Cluster: n.config.Cluster, Server: to.GetId()}
	if certified != nil && *certified != want {
		return nil, wrongServer(want.Server, *certified)
	}
	if err := n.sayHello(conn, svc, want.Server); err != nil {
		return nil, err
	}
	t, body, err := readFrame(conn)
	if err != nil {
		return nil, fmt.Errorf("no answer to the handshake (is it a peer address, and do both nodes use TLS or neither?): %w", err)
	}
	if t != typeHello {
		return nil, parseRefusal(t, body)
	}
	h, err := parseHello(body)
	if err != nil {
		return nil, err
	}
	if h.from != want {
		return nil, wrongServer(want.Server, h.from)
	}
	n.reached(to, h.process)
	return conn, nil
}

func wrongServer(want uint64, got security.Identity) error {
	return pb.Errorf(pb.Code_CODE_DENIED, "the address of server %d leads to %v: check the member's address, its DNS name and any forwarded port", want, got)
}

func otherVersion(version byte) error {
	return pb.Errorf(pb.Code_CODE_UNSUPPORTED_VERSION, "one node speaks version %d of the protocol between nodes, and the other version %d: "+
		"run the same release on all servers and gateways", protocolVersion, version)
}

func parseRefusal(t wire.Type, body []byte) error {
	refusal := new(pb.Error)
	switch {
	case t != wire.TypeError || wire.ParseMessage(body, refusal) != nil:
		return errors.New("it is not the peer address of a server")
	case refusal.Message == notForClients: // a server of version 1 takes any later hello for a client's
		return otherVersion(1)
	}
	return refusal
}

// answer is the accepting side of the handshake. It closes raw if it fails.
func (n *Network) answer(raw net.Conn) (net.Conn, hello, error) {
	conn, certified, err := n.secure(raw, tls.Server)
	if err != nil {
		return nil, hello{}, err
	}
	h, err := readHello(conn)
	if err == nil {
		far := fault.Servers
		if h.from.Server == 0 {
			far = fault.Clients
		}
		fault.Identify(raw, far)
		err = n.admit(h, certified, raw.RemoteAddr())
	}
	if err == nil {
		err = n.sayHello(conn, h.service, h.from.Server)
	} else if refusal, ok := errors.AsType[*pb.Error](err); ok {
		_, _ = conn.Write(wire.AppendFrame(nil, wire.TypeError, wire.AppendMessage(nil, refusal)))
	}
	if err != nil {
		_ = conn.Close()
	}
	return conn, h, err
}

func (n *Network) admit(h hello, certified *security.Identity, remote net.Addr) error {
	switch {
	case h.from.Cluster != n.config.Cluster:
		return pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "%v reached server %d of cluster %q; check its cluster id and member addresses",
			h.from, n.config.Self, n.config.Cluster)
	case h.to != n.config.Self:
		return wrongServer(h.to, security.Identity{Cluster: n.config.Cluster, Server: n.config.Self})
	case certified != nil && *certified != h.from:
		return pb.Errorf(pb.Code_CODE_DENIED, "a node claims to be %v, but has the certificate of %v", h.from, certified)
	case h.from.Server == 0 && !h.service.openToGateways():
		return pb.Errorf(pb.Code_CODE_DENIED, "service %d is for servers, not gateways", h.service)
	}
	if _, err := n.handler(h.service); err != nil {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%v", err)
	}
	return n.refuseClone(h, remote)
}

// secure starts TLS if the node has it, and then also says who is at the other end.
func (n *Network) secure(raw net.Conn, side func(net.Conn, *tls.Config) *tls.Conn) (net.Conn, *security.Identity, error) {
	if n.config.TLS == nil {
		return raw, nil, nil
	}
	conn := socket.Secure(raw, side, n.config.TLS.PeerTLS())
	var id security.Identity
	err := conn.Handshake()
	if err == nil {
		id, err = security.IdentityOf(conn.ConnectionState().PeerCertificates[0])
	}
	if err != nil {
		_ = raw.Close()
		return nil, nil, fmt.Errorf("TLS between nodes: %w", err)
	}
	return conn, &id, nil
}

const notForClients = "this is a server's peer address, which is for other nodes; clients use its door address"

func readHello(conn io.Reader) (hello, error) {
	t, body, err := readFrame(conn)
	switch {
	case errors.Is(err, wire.ErrVersion):
		return hello{}, pb.Errorf(pb.Code_CODE_UNSUPPORTED_VERSION, "%v (or only one of the two nodes uses TLS)", err)
	case errors.Is(err, wire.ErrGarbled):
		return hello{}, pb.Errorf(pb.Code_CODE_INVALID, "%v", err)
	case err != nil:
		return hello{}, err
	case t == typeFirstHello:
		return hello{}, otherVersion(1)
	case t != typeHello:
		return hello{}, pb.Errorf(pb.Code_CODE_INVALID, notForClients)
	}
	return parseHello(body)
}

func parseHello(body []byte) (hello, error) {
	switch {
	case len(body) > 0 && body[0] != protocolVersion:
		return hello{}, otherVersion(body[0])
	case len(body) < helloFixed:
		return hello{}, pb.Errorf(pb.Code_CODE_INVALID, "a node's hello has %d bytes, and needs at least %d", len(body), helloFixed)
	}
	le := binary.LittleEndian
	return hello{Service(body[1]), le.Uint64(body[2:]), le.Uint64(body[10:]),
		security.Identity{Server: le.Uint64(body[18:]), Cluster: string(body[helloFixed:])}}, nil
}

// readFrame reads one frame and nothing beyond it, since the rest belongs to the service.
func readFrame(conn io.Reader) (wire.Type, []byte, error) {
	r := wire.NewReader(byteByByte{conn})
	r.Limit = maxHandshake
	return r.Next()
}

type byteByByte struct{ io.Reader }

func (r byteByByte) Read(p []byte) (int, error) { return r.Reader.Read(p[:1]) }
