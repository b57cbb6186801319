package transport

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"

	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/fault"
	"github.com/driftproof/driftproof/internal/version"
)

// The node that dials sends a hello frame, which names the server that it wants. That server answers
// with a hello of its own. Any other answers with an Error frame, which a client that came to the
// wrong port can read too.
const (
	typeHello    wire.Type = 254
	maxHandshake           = 4 << 10
	// protocolVersion is that of the handshake, whose layout later releases must keep. What the services
	// then say follows the cluster's version.
	protocolVersion = 3
	helloFixed      = 2 + 3*8 + 4
)

// A hello's body is: protocol version u8, service u8, the receiver's id u64, the sender's process u64 and id u64,
// the cluster's version as the sender knows it u8, the oldest u8 and newest u8 that it supports, the size of its
// release's name u8, that name, cluster id.
type hello struct {
	service Service
	to      uint64
	process uint64
	from    security.Identity
	version uint8
	program version.Program
}

func (h hello) encode() []byte {
	b := []byte{protocolVersion, byte(h.service)}
	for _, n := range [...]uint64{h.to, h.process, h.from.Server} {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	release := h.program.Release[:min(len(h.program.Release), math.MaxUint8)]
	b = append(b, h.version, h.program.Oldest, h.program.Newest, byte(len(release)))
	return append(append(b, release...), h.from.Cluster...)
}

// agree learns the cluster's version from the other node's hello, and fails unless both nodes support it. Each side
// calls it once both have said hello, so one that is too old always finds out which release it needs.
// A gateway keeps no record of the version, so it is not believed.
func (n *Network) agree(h hello) error {
	own := n.Versions()
	if h.from.Server != 0 {
		if err := own.Learn(h.version, h.program.Release); err != nil {
			return err
		}
	}
	if err := own.Program.CheckBeside(h.program, own.Known()); err != nil {
		return pb.Errorf(pb.Code_CODE_UNSUPPORTED_VERSION, "cannot work with %v: %v", h.from, err)
	}
	return nil
}

func (n *Network) sayHello(conn net.Conn, svc Service, to uint64) error {
	h := hello{svc, to, n.process, security.Identity{Cluster: n.config.Cluster, Server: n.config.Self}, n.Versions().Known(), n.Versions().Program}
	_, err := conn.Write(wire.AppendFrame(nil, typeHello, h.encode()))
	return err
}

// greet is the dialling side of the handshake. It closes raw if it fails.
func (n *Network) greet(raw net.Conn, to *pb.Member, svc Service) (_ net.Conn, err error) {
	conn, certified, err := n.secure(raw, false)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = n.release(conn)
		}
	}()
	want := security.Identity{Cluster: n.config.Cluster, Server: to.GetId()}
	if certified != nil && certified.Identity != want {
		return nil, wrongServer(want.Server, certified.Identity)
	}
	if err := n.bars.admit(conn, certified); err != nil {
		return nil, err
	}
	began := n.config.Clock.Now()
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
	n.NoteTrip(want.Server, n.config.Clock.Now().Sub(began))
	n.reached(to, h)
	if err := n.agree(h); err != nil {
		return nil, err
	}
	return conn, nil
}

func wrongServer(want uint64, got security.Identity) error {
	return pb.Errorf(pb.Code_CODE_DENIED, "the address of server %d leads to %v: check the member's address, its DNS name and any forwarded port", want, got)
}

func parseRefusal(t wire.Type, body []byte) error {
	refusal := new(pb.Error)
	if t != wire.TypeError || wire.ParseMessage(body, refusal) != nil {
		return errors.New("it is not the peer address of a server")
	}
	return refusal
}

// answer is the accepting side of the handshake. It closes raw if it fails.
func (n *Network) answer(raw net.Conn) (net.Conn, hello, error) {
	conn, certified, err := n.secure(raw, true)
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
		err = n.admit(conn, h, certified, raw.RemoteAddr())
	}
	if err == nil {
		if err = n.sayHello(conn, h.service, h.from.Server); err == nil {
			err = n.agree(h)
		}
	} else if refusal, ok := errors.AsType[*pb.Error](err); ok {
		_, _ = conn.Write(wire.AppendFrame(nil, wire.TypeError, wire.AppendMessage(nil, refusal)))
	}
	if err != nil {
		_ = n.release(conn)
	}
	return conn, h, err
}

func (n *Network) admit(conn net.Conn, h hello, certified *peer, remote net.Addr) error {
	switch {
	case h.from.Cluster != n.config.Cluster:
		return pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "%v reached server %d of cluster %q; check its cluster id and member addresses",
			h.from, n.config.Self, n.config.Cluster)
	case h.to != n.config.Self:
		return wrongServer(h.to, security.Identity{Cluster: n.config.Cluster, Server: n.config.Self})
	case certified != nil && certified.Identity != h.from:
		return pb.Errorf(pb.Code_CODE_DENIED, "a node claims to be %v, but has the certificate of %v", h.from, certified.Identity)
	case h.from.Server == 0 && !h.service.openToGateways():
		return pb.Errorf(pb.Code_CODE_DENIED, "service %d is for servers, not gateways", h.service)
	}
	if err := n.bars.admit(conn, certified); err != nil {
		return err
	}
	if _, err := n.handler(h.service); err != nil {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%v", err)
	}
	return n.refuseClone(h, remote)
}

// secure starts TLS if the node has it, and then also says who is at the other end.
func (n *Network) secure(raw net.Conn, dialledUs bool) (net.Conn, *peer, error) {
	if n.config.TLS == nil {
		return raw, nil, nil
	}
	side := tls.Client
	if dialledUs {
		side = tls.Server
	}
	conn := socket.Secure(raw, side, n.config.TLS.PeerTLS())
	who := &peer{reloads: n.bars.reloads.Load(), remote: raw.RemoteAddr(), dialledUs: dialledUs}
	err := conn.Handshake()
	if err == nil {
		who.chain = conn.ConnectionState().PeerCertificates
		who.Identity, err = security.IdentityOf(who.chain[0])
	}
	if err != nil {
		_ = raw.Close()
		return nil, nil, fmt.Errorf("TLS between nodes: %w", err)
	}
	who.holder = security.Holder(who.Identity, who.chain[0])
	who.due, who.end = n.config.TLS.Span(who.chain)
	return conn, who, nil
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
	case t != typeHello:
		return hello{}, pb.Errorf(pb.Code_CODE_INVALID, "this is a server's peer address, which is for other nodes of this release; clients use its door address")
	}
	return parseHello(body)
}

func parseHello(body []byte) (hello, error) {
	switch {
	case len(body) > 0 && body[0] != protocolVersion:
		return hello{}, pb.Errorf(pb.Code_CODE_UNSUPPORTED_VERSION, "one node speaks version %d of the protocol between nodes, and the other version %d: "+
			"stop all nodes, and start them on the newer release", protocolVersion, body[0])
	case len(body) < helloFixed || len(body) < helloFixed+int(body[helloFixed-1]):
		return hello{}, pb.Errorf(pb.Code_CODE_INVALID, "a node's hello has %d bytes, and needs at least %d and its release's name", len(body), helloFixed)
	}
	le, names := binary.LittleEndian, string(body[helloFixed:])
	release, cluster := names[:body[helloFixed-1]], names[body[helloFixed-1]:]
	return hello{Service(body[1]), le.Uint64(body[2:]), le.Uint64(body[10:]),
		security.Identity{Server: le.Uint64(body[18:]), Cluster: cluster},
		body[26], version.Program{Oldest: body[27], Newest: body[28], Release: release}}, nil
}

// readFrame reads one frame and nothing beyond it, since the rest belongs to the service.
func readFrame(conn io.Reader) (wire.Type, []byte, error) {
	r := wire.NewReader(byteByByte{conn})
	r.Limit = maxHandshake
	return r.Next()
}

type byteByByte struct{ io.Reader }

func (r byteByByte) Read(p []byte) (int, error) { return r.Reader.Read(p[:1]) }
