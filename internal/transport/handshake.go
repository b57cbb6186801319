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
	"github.com/driftproof/driftproof/internal/wire"
)

// The node that dials sends a hello frame. The server answers with an empty frame of the same type,
// or with an Error frame, which a client that came to the wrong port can read too.
const (
	typeHello    wire.Type = 255
	maxHandshake           = 4 << 10
)

// A hello's body is: service u8, server id u64, cluster id.
type hello struct {
	service Service
	from    security.Identity
}

func (h hello) encode() []byte {
	return append(binary.LittleEndian.AppendUint64([]byte{byte(h.service)}, h.from.Server), h.from.Cluster...)
}

// greet is the dialling side of the handshake. It closes raw if it fails.
func (n *Network) greet(raw net.Conn, svc Service) (_ net.Conn, err error) {
	conn, certified, err := n.secure(raw, tls.Client)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = conn.Close()
		}
	}()
	if certified != nil && certified.Server == 0 {
		return nil, fmt.Errorf("it is %v, not a server", certified)
	}
	h := hello{svc, security.Identity{Cluster: n.config.Cluster, Server: n.config.Self}}
	if _, err := conn.Write(wire.AppendFrame(nil, typeHello, h.encode())); err != nil {
		return nil, err
	}
	t, body, err := readFrame(conn)
	switch {
	case err != nil:
		return nil, fmt.Errorf("no answer to the handshake (is it a peer address, and do both nodes use TLS or neither?): %w", err)
	case t == typeHello:
		return conn, nil
	}
	refusal := new(pb.Error)
	if t != wire.TypeError || wire.ParseMessage(body, refusal) != nil {
		return nil, errors.New("it is not the peer address of a server")
	}
	return nil, refusal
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
		err = n.admit(h, certified)
	}
	if err == nil {
		_, err = conn.Write(wire.AppendFrame(nil, typeHello, nil))
	} else if refusal, ok := errors.AsType[*pb.Error](err); ok {
		_, _ = conn.Write(wire.AppendFrame(nil, wire.TypeError, wire.AppendMessage(nil, refusal)))
	}
	if err != nil {
		_ = conn.Close()
	}
	return conn, h, err
}

func (n *Network) admit(h hello, certified *security.Identity) error {
	switch {
	case h.from.Cluster != n.config.Cluster:
		return pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "%v reached server %d of cluster %q; check its cluster id and member addresses",
			h.from, n.config.Self, n.config.Cluster)
	case certified != nil && *certified != h.from:
		return pb.Errorf(pb.Code_CODE_DENIED, "a node claims to be %v, but has the certificate of %v", h.from, certified)
	case h.from.Server == 0 && !h.service.openToGateways():
		return pb.Errorf(pb.Code_CODE_DENIED, "service %d is for servers, not gateways", h.service)
	}
	if _, err := n.handler(h.service); err != nil {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%v", err)
	}
	return nil
}

// secure starts TLS if the node has it, and then also says who is at the other end.
func (n *Network) secure(raw net.Conn, side func(net.Conn, *tls.Config) *tls.Conn) (net.Conn, *security.Identity, error) {
	if n.config.TLS == nil {
		return raw, nil, nil
	}
	conn := side(raw, n.config.TLS.PeerTLS())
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

func readHello(conn io.Reader) (hello, error) {
	t, body, err := readFrame(conn)
	switch {
	case errors.Is(err, wire.ErrVersion):
		return hello{}, pb.Errorf(pb.Code_CODE_UNSUPPORTED_VERSION, "%v (or only one of the two nodes uses TLS)", err)
	case errors.Is(err, wire.ErrGarbled):
		return hello{}, pb.Errorf(pb.Code_CODE_INVALID, "%v", err)
	case err != nil:
		return hello{}, err
	case t != typeHello || len(body) < 9:
		return hello{}, pb.Errorf(pb.Code_CODE_INVALID, "this is a server's peer address, which is for other nodes; clients use its door address")
	}
	return hello{Service(body[0]), security.Identity{Server: binary.LittleEndian.Uint64(body[1:]), Cluster: string(body[9:])}}, nil
}

// readFrame reads one frame and nothing beyond it, since the rest belongs to the service.
func readFrame(conn io.Reader) (wire.Type, []byte, error) {
	r := wire.NewReader(byteByByte{conn})
	r.Limit = maxHandshake
	return r.Next()
}

type byteByByte struct{ io.Reader }

func (r byteByByte) Read(p []byte) (int, error) { return r.Reader.Read(p[:1]) }
