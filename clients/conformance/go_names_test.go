package conformance

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"os"
	"strings"

	"golang.org/x/net/dns/dnsmessage"
)

// resolveFrom has this process look up every name in a file of hosts, which it reads each time.
func resolveFrom(hosts string) {
	net.DefaultResolver.PreferGo = true
	net.DefaultResolver.Dial = func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go answerQuery(server, hosts)
		return client, nil
	}
}

func answerQuery(conn net.Conn, hosts string) {
	defer conn.Close()
	var size uint16
	var m dnsmessage.Message
	_ = binary.Read(conn, binary.BigEndian, &size) // an empty query does not unpack
	query, _ := io.ReadAll(io.LimitReader(conn, int64(size)))
	text, err := os.ReadFile(hosts)
	if err != nil || m.Unpack(query) != nil {
		return
	}
	m.Response, m.Authoritative = true, true
	for line := range strings.Lines(string(text)) {
		if q := m.Questions[0]; q.Type == dnsmessage.TypeA {
			ip := netip.MustParseAddr(strings.Fields(line)[0])
			m.Answers = append(m.Answers, dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}, Body: &dnsmessage.AResource{A: ip.As4()}})
		}
	}
	if answer, err := m.Pack(); err == nil {
		_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...))
	}
}
