package cli

import (
	"errors"
	"fmt"
	"math"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
)

const (
	day          = 24 * time.Hour
	alphanumeric = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789"
)

// age is a duration that is not negative, and may be given in days.
type age time.Duration

func parseAge(text string) (time.Duration, error) {
	d, err := time.ParseDuration(text)
	if number, ok := strings.CutSuffix(text, "d"); ok {
		var days uint64
		days, err = strconv.ParseUint(number, 10, 16)
		d = time.Duration(days) * day
	}
	if err != nil || d < 0 {
		return 0, fmt.Errorf("%q is not a duration such as 90m, 36h or 7d", text)
	}
	return d, nil
}

func (a *age) UnmarshalText(text []byte) error {
	d, err := parseAge(string(text))
	*a = age(d)
	return err
}

func (a age) String() string {
	if d := time.Duration(a); d%day != 0 {
		return d.String()
	}
	return fmt.Sprintf("%dd", time.Duration(a)/day)
}

// byteSize is a number of bytes with an optional unit.
type byteSize uint64

var byteUnits = map[string]uint64{
	"": 1, "b": 1, "kb": 1e3, "mb": 1e6, "gb": 1e9, "tb": 1e12, "kib": 1 << 10, "mib": 1 << 20, "gib": 1 << 30, "tib": 1 << 40,
}

func (s *byteSize) UnmarshalText(text []byte) error {
	suffix := strings.TrimLeft(string(text), "0123456789")
	n, err := strconv.ParseUint(string(text[:len(text)-len(suffix)]), 10, 64)
	unit := byteUnits[strings.ToLower(strings.TrimSpace(suffix))]
	if err != nil || unit == 0 || n > math.MaxUint64/unit {
		return fmt.Errorf("%q is not a size such as 4096, 500MB or 10GiB", text)
	}
	*s = byteSize(n * unit)
	return nil
}

func (s byteSize) String() string {
	n, units := float64(s), []string{"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"}
	for n >= 1024 {
		n, units = n/1024, units[1:]
	}
	return fmt.Sprintf("%.4g%s", n, units[0])
}

// memberSpec is a server as the command line gives it: ID=PEER_ADDR,DOOR_ADDR.
type memberSpec struct {
	id         uint64
	peer, door string
}

func (m *memberSpec) UnmarshalText(text []byte) error {
	id, addrs, _ := strings.Cut(string(text), "=")
	m.peer, m.door, _ = strings.Cut(addrs, ",")
	m.id, _ = strconv.ParseUint(id, 10, 64)
	if m.id == 0 || errors.Join(checkAddr(m.peer), checkAddr(m.door)) != nil {
		return fmt.Errorf("%q is not ID=PEER_ADDR,DOOR_ADDR, such as 1=db1:7450,db1:7400 (ids start at 1)", text)
	}
	return nil
}

func (m memberSpec) String() string { return fmt.Sprintf("%d=%s,%s", m.id, m.peer, m.door) }

func checkAddr(addr string) error {
	host, port, err := net.SplitHostPort(addr)
	if n, portErr := strconv.ParseUint(port, 10, 16); err != nil || portErr != nil || n == 0 || !isHost(host) {
		return fmt.Errorf("%q is not HOST:PORT", addr)
	}
	return nil
}

func isHost(host string) bool {
	return net.ParseIP(host) != nil || (host != "" && strings.Trim(host, alphanumeric+".-_") == "")
}

// membership checks that no id or address stands twice.
func membership(specs []memberSpec) ([]*pb.Member, error) {
	var members []*pb.Member
	seen := map[string]bool{}
	for _, m := range specs {
		for _, name := range []string{fmt.Sprint("the id ", m.id), "the address " + m.peer, "the address " + m.door} {
			if seen[name] {
				return nil, misuse(fmt.Errorf("%s stands twice among the members", name))
			}
			seen[name] = true
		}
		members = append(members, &pb.Member{Id: m.id, PeerAddr: m.peer, DoorAddr: m.door})
	}
	return members, nil
}
