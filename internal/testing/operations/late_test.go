package operations

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptrace"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/fault"
)

const (
	api      = "/driftproof.v1.Driftproof/"
	jsonRule = `{"name": "orders", "maxBytes": 1000}`
)

var rule = driftproof.Retention{Name: "orders", MaxBytes: 1000}

func (c cluster) clientAt(n *local.Node) *driftproof.Client {
	config := c.config()
	config.Addrs, config.NoDiscovery = []string{n.Door}, true
	return dial(c.t, config)
}

// noRuleAfter checks that there is no rule once the door has delivered all that it held, which it does in order.
func (c cluster) noRuleAfter(door *local.Node) {
	c.t.Helper()
	admin := c.clientAt(door).Admin()
	for range 2 { // a command without a stamp takes two rounds
		check(c.t, admin.PutPool(deadline(c.t), driftproof.Pool{Name: "after", Shards: 1}))
	}
	if rules, err := admin.Retention(deadline(c.t)); err != nil || len(rules) > 0 {
		c.t.Errorf("the removed rule is back: %+v, %v", rules, err)
	}
}

// tap calls see with what a client is about to write, and then after, if see returned one.
type tap struct {
	net.Conn
	see func(p []byte) (after func())
}

func (c tap) Write(p []byte) (int, error) {
	if after := c.see(p); after != nil {
		defer after()
	}
	return c.Conn.Write(p)
}

func tapped(see func([]byte) func()) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return tap{conn, see}, err
	}
}

func TestADoorThatWasCutOffBringsBackNoRule(t *testing.T) {
	t.Parallel()
	c := open(t, local.Config{Servers: 3, Gateways: 1})
	gateway, path := c.Gateways[0], filepath.Join(t.TempDir(), "faults")
	control, err := fault.CreateControl(path, fault.Options{})
	check(t, err)
	gateway.Env = []string{fault.Env + "=" + path}
	check(t, c.Start(deadline(t)))
	c.healthy()
	l := c.load(10, "busy")

	// The cut falls between the stamp and the command, which the client then sends to another door.
	var cut atomic.Bool
	config := c.config()
	config.Addrs = []string{gateway.Door}
	config.Dialer = tapped(func(p []byte) func() {
		if bytes.Contains(p, []byte(rule.Name)) && cut.CompareAndSwap(false, true) {
			control.SetNetwork(fault.Network{CutIn: fault.Servers, CutOut: fault.Servers})
		}
		return nil
	})
	admin := dial(t, config).Admin()
	check(t, admin.PutRetention(deadline(t), rule))
	check(t, admin.PutRetention(deadline(t), driftproof.Retention{Name: rule.Name}))
	control.SetNetwork(fault.Network{})
	l.advance(100)
	c.noRuleAfter(gateway)
}

// These callers take no stamp. Each sends a rule to a paused door and gives up.
func TestAPausedDoorDropsTheCommandOfACallerWhoLeft(t *testing.T) {
	t.Parallel()
	// overTCP closes only its own half, so as to see when the door has done with the connection.
	overTCP := func(greeting, request []byte) func(*testing.T, string, func()) func() {
		return func(t *testing.T, door string, pause func()) func() {
			conn, err := net.Dial("tcp", door)
			check(t, err)
			t.Cleanup(func() { _ = conn.Close() })
			_, err = conn.Write(greeting)
			_, greeted := conn.Read(make([]byte, 1))
			check(t, errors.Join(err, greeted))
			pause()
			_, err = conn.Write(request)
			check(t, errors.Join(err, conn.(*net.TCPConn).CloseWrite()))
			return func() { _, _ = io.Copy(io.Discard, conn) }
		}
	}
	overHTTP2 := func(t *testing.T, door string, pause func()) func() {
		transport := &http.Transport{Protocols: new(http.Protocols)}
		transport.Protocols.SetUnencryptedHTTP2(true)
		t.Cleanup(transport.CloseIdleConnections)
		reset := make(chan struct{}, 1)
		connect := tapped(func(p []byte) func() {
			if len(p) > 3 && p[3] == 3 { // a frame of type RST_STREAM
				return func() { reset <- struct{}{} }
			}
			return nil
		})
		transport.DialContext = func(ctx context.Context, _, addr string) (net.Conn, error) { return connect(ctx, addr) }
		call := func(ctx context.Context, name, body string) error {
			req, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+door+api+name, strings.NewReader(body))
			req.Header.Set("Content-Type", "application/json")
			resp, err := transport.RoundTrip(req)
			if err == nil {
				_, err = io.Copy(io.Discard, resp.Body)
				_ = resp.Body.Close()
			}
			return err
		}
		check(t, call(deadline(t), "Status", "{}"))
		pause()
		ctx, giveUp := context.WithCancel(deadline(t))
		defer giveUp()
		_ = call(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { giveUp() }}), "PutRetention", jsonRule)
		<-reset
		return func() { check(t, call(deadline(t), "Status", "{}")) }
	}
	native := &pb.Request{Body: &pb.Request_PutRetention{PutRetention: &pb.RetentionRule{Name: rule.Name, MaxBytes: rule.MaxBytes}}}
	for name, send := range map[string]func(t *testing.T, door string, pause func()) (handled func()){
		"native": overTCP(wire.AppendFrame(nil, wire.TypeHello, nil), wire.AppendFrame(nil, wire.TypeRequest, wire.AppendMessage(wire.AppendID(nil, 1), native))),
		"HTTP1": overTCP([]byte("GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n"), fmt.Appendf(nil,
			"POST %sPutRetention HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", api, len(jsonRule), jsonRule)),
		"HTTP2": overHTTP2,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Config{Servers: 1, Gateways: 1})
			gateway := c.Gateways[0]
			defer gateway.Signal(syscall.SIGCONT) //nolint:errcheck // it lets a failed test stop the gateway
			handled := send(t, gateway.Door, func() {
				var status syscall.WaitStatus
				check(t, gateway.Signal(syscall.SIGSTOP))
				_, err := syscall.Wait4(gateway.PID(), &status, syscall.WUNTRACED, nil)
				check(t, err)
			})
			check(t, c.clientAt(c.Servers[0]).Admin().PutRetention(deadline(t), driftproof.Retention{Name: rule.Name}))
			check(t, gateway.Signal(syscall.SIGCONT))
			handled()
			c.noRuleAfter(gateway)
		})
	}
}

func TestARepeatWithTheSameStampBringsBackNoRule(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1})
	n := c.Servers[0]
	_, stamp := c.http(n, "POST "+api+"Stamp", "{}")
	check(t, contains(stamp, `"1"`))
	put := func(body string, want int, headers ...string) {
		t.Helper()
		if code, text := c.http(n, "POST "+api+"PutRetention", body, headers...); code != want {
			t.Fatalf("%s with %v gave %d: %s", body, headers, code, text)
		}
	}
	put(jsonRule, http.StatusOK, "Driftproof-Stamp", "1")
	if rules, err := c.client().Admin().Retention(deadline(t)); err != nil || len(rules) != 1 {
		t.Fatal(rules, err)
	}
	_, stamp = c.http(n, "POST "+api+"Stamp", "{}")
	check(t, contains(stamp, `"2"`))
	put(`{"name": "orders"}`, http.StatusOK, "Driftproof-Stamp", "2")
	put(jsonRule, http.StatusOK, "Driftproof-Stamp", "1")
	put(jsonRule, http.StatusBadRequest, "Driftproof-Stamp", "1000")
	put(jsonRule, http.StatusBadRequest, "Driftproof-Stamp", "soon")
	c.noRuleAfter(n)
}

// lossy breaks in place of the first read that holds a word.
type lossy struct {
	net.Conn
	word string
	lost *atomic.Bool
}

func (c lossy) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if bytes.Contains(p[:n], []byte(c.word)) && c.lost.CompareAndSwap(false, true) {
		return 0, io.ErrUnexpectedEOF
	}
	return n, err
}

func TestTheFirstKeySurvivesTheLossOfItsAnswer(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1})
	var lost atomic.Bool
	config := c.config()
	config.Dialer = func(ctx context.Context, addr string) (net.Conn, error) {
		if lost.Load() { // a request for the metrics makes the door forget that a client needed no key
			c.http(c.Servers[0], "GET /metrics", "")
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return lossy{conn, "founder", &lost}, err
	}
	key, secret, err := dial(t, config).Admin().CreateKey(deadline(t), driftproof.Key{Name: "founder", Role: driftproof.RoleAdmin})
	if check(t, err); key.ID != 1 || key.Name != "founder" || !lost.Load() {
		t.Errorf("the key is %+v", key)
	}
	c.Key = secret
	c.healthy()
}

func TestARuleThatMatchesNothingIsReported(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1})
	var log bytes.Buffer
	config := c.config()
	config.Logger = slog.New(slog.NewTextHandler(&log, nil))
	check(t, dial(t, config).Admin().PutRetention(deadline(t), rule))
	check(t, contains(log.String(), "WARN", "matches nothing"))

	req, _ := http.NewRequestWithContext(deadline(t), http.MethodPost, "http://"+c.Servers[0].Door+api+"PutRetention", strings.NewReader(jsonRule))
	req.Header.Set("Content-Type", "application/json")
	resp, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(req)
	check(t, err)
	defer resp.Body.Close()
	check(t, contains(resp.Header.Get("Driftproof-Warning"), `no stream is named "orders"`))
}
