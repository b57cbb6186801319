//go:build integration

package operations

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

var picture = flag.String("picture", "", "write a screenshot of the status page to this file")

// browser is a headless Chromium, driven over the WebDriver protocol.
type browser struct {
	t   *testing.T
	url string
}

type object = map[string]any

func (b browser) try(method, path string, request object, value any) error {
	var body []byte
	if request != nil {
		body, _ = json.Marshal(request) // it holds only plain values
	}
	req, err := http.NewRequest(method, b.url+path, bytes.NewReader(body))
	check(b.t, err)
	resp, err := (&http.Client{Timeout: patience}).Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	var answer struct{ Value json.RawMessage }
	if err := json.NewDecoder(resp.Body).Decode(&answer); err != nil || resp.StatusCode != http.StatusOK {
		return errors.Join(err, fmt.Errorf("%s: %s", path, answer.Value))
	}
	if value == nil {
		return nil
	}
	return json.Unmarshal(answer.Value, value)
}

func (b browser) post(path string, request object, value any) {
	b.t.Helper()
	check(b.t, b.try(http.MethodPost, path, request, value))
}

func browse(t *testing.T, url string) browser {
	port := freePort(t)
	background(t, exec.Command("chromedriver", fmt.Sprint("--port=", port)))
	b := browser{t, fmt.Sprintf("http://127.0.0.1:%d", port)}
	eventually(t, func() error { return b.try(http.MethodGet, "/status", nil, nil) })
	args := []string{"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--window-size=1200,1150", "--user-data-dir=" + t.TempDir()}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox")
	}
	var session struct{ SessionID string }
	// The browser does not know the test cluster's CA.
	b.post("/session", object{"capabilities": object{"alwaysMatch": object{"acceptInsecureCerts": true, "goog:chromeOptions": object{"args": args}}}}, &session)
	b.url += "/session/" + session.SessionID
	t.Cleanup(func() { _ = b.try(http.MethodDelete, "", nil, nil) })
	b.post("/url", object{"url": url}, nil)
	return b
}

func (b browser) run(script string, value any, args ...any) {
	b.t.Helper()
	b.post("/execute/sync", object{"script": script, "args": append([]any{}, args...)}, value)
}

// sees waits until an element's visible text matches. That of a hidden one is empty.
func (b browser) sees(selector, pattern string) {
	b.t.Helper()
	eventually(b.t, func() error {
		var text string
		b.run(`const e = document.querySelector(arguments[0]); return e.checkVisibility() ? e.innerText : ""`, &text, selector)
		if !regexp.MustCompile(pattern).MatchString(text) {
			return fmt.Errorf("%s shows %q, which does not match %s", selector, text, pattern)
		}
		return nil
	})
}

// enter types into a field, and presses Enter.
func (b browser) enter(selector, text string) {
	b.t.Helper()
	var found map[string]string
	b.post("/element", object{"using": "css selector", "value": selector}, &found)
	for _, id := range found {
		b.post("/element/"+id+"/clear", object{}, nil)
		b.post("/element/"+id+"/value", object{"text": text + "\uE007"}, nil)
	}
}

// The picture in the docs comes from
//
//	go test -tags integration ./internal/testing/operations -run TestPageUnderLoad -picture "$PWD/docs/operate/status-page.png"
func TestPageUnderLoad(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Gateways: 1})
	odd := c.worker("scans/90", 1.09)
	c.load(64, "scans/17", "scans/4", "scans/61", "scans/23", "scans/8")
	b := browse(t, "http://"+c.Gateways[0].Door)
	b.sees("#health", "^healthy$")
	b.sees("#cluster", c.ID)
	b.sees("#gateways", "and 1 gateway$")
	b.sees("#members", `(?s)^1\t.*\n2\t.*\n3\t`)
	b.sees("#members", "leader")
	b.sees("#pools", "^none\t{6}") // an empty table's row has a cell for each column
	b.sees("#rate", "^[1-9]")
	b.sees("#p99", `\d ms`)
	b.sees("#hot", `^scans/17\t\d`)
	b.sees("#clocks", regexp.QuoteMeta(odd)+`\t[89]\.\d% fast`)
	b.enter("#name", "never")
	b.sees("#shard", "(?s)nobody.*never granted")
	b.enter("#name", "scans/17")
	b.sees("#shard", `(?s)Token\t1\nEvents\t1 to [\d,]+\nCursor\t\d+\n`)
	if *picture != "" {
		eventually(t, func() error {
			var points string
			b.run(`return document.querySelector("#line").getAttribute("points")`, &points)
			return contains(" "+points, " 50,")
		})
		var png []byte
		check(t, errors.Join(b.try(http.MethodGet, "/screenshot", nil, &png), os.WriteFile(*picture, png, 0o644)))
	}
	var logged []struct{ Level, Message string }
	if b.post("/se/log", object{"type": "browser"}, &logged); len(logged) > 0 {
		t.Errorf("the browser complains: %v", logged)
	}
}

func TestPageWithAKeyMarkupAndServersDown(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Secure: true, Gateways: 1})
	const shard, worker = `<img src=x onerror="document.title='owned'">`, `</td><script>document.title='owned'</script>`
	config := c.config()
	config.Worker = worker
	lease, err := dial(t, config).Acquire(deadline(t), shard)
	check(t, err)
	_, err = lease.Append([]byte{0xff, 0}, make([][]byte, 200)...)
	check(t, err)
	keepHot(t, lease, []byte{0xff, 0}, []byte("more"))

	b := browse(t, "https://"+c.Gateways[0].Door)
	b.sees("#login", "needs a key")
	b.sees("main", "^$")
	b.run(`const send = fetch; window.fetch = (url, o) => { window.sent = o.headers.Authorization; return send(url, o) }`, nil)
	b.enter("#key", "a+b/c==%€") // an operator's own admin key may be base64
	b.sees("#reasons", "unknown or revoked")
	var sent string
	if b.run(`return new Promise((done) => setInterval(() => window.sent?.length > 7 && done(window.sent), 20))`, &sent); sent != "Bearer a+b/c==%?" {
		t.Errorf("the page sent %q", sent)
	}
	b.enter("#key", c.newKey(driftproof.RoleRead, "other/"))
	b.sees("#health", "^healthy$")
	b.sees("#login", "^$")
	b.sees("#hot", "^hidden from this key")
	b.sees("#clocks", "^hidden from this key")
	b.enter("#name", shard)
	b.sees("#shard", "reaches only names")

	b.post("/refresh", object{}, nil)
	b.sees("#login", "needs a key")
	b.enter("#key", c.newKey(driftproof.RoleRead, ""))
	b.sees("#hot", "^"+regexp.QuoteMeta(shard))
	b.enter("#name", shard)
	b.sees("#shard", "(?s)"+regexp.QuoteMeta(worker)+`.*Cursor\t0xff00`)
	var harmed bool
	if b.run(`return document.title === "owned" || document.querySelector("body img, body script") !== null`, &harmed); harmed {
		t.Error("a name was taken as markup")
	}

	c.Servers[1].Kill()
	b.sees("#health", "^degraded$")
	b.sees("#reasons", "server 2: does not answer")
	b.sees("#members", strings.Join([]string{"2", c.Servers[1].Door, "unreachable"}, "\t"))
	c.Servers[2].Kill()
	b.sees("#reasons", "cannot confirm with a majority .* --outage-keys")
	b.post("/refresh", object{}, nil)
	b.sees("#login", "needs a key")
	b.enter("#key", c.Key)
	b.sees("#health", "^down$")
	b.sees("#reasons", "no leader")
	c.Gateways[0].Kill()
	b.sees("#health", "^unknown$")
	b.sees("#reasons", "does not answer, so the figures below are old")
	check(t, c.Start(deadline(t)))
	b.sees("#health", "^healthy$")
}

func TestPageShowsStorageSets(t *testing.T) {
	c := startSets(t, local.Config{StorageSets: 1})
	b := browse(t, "http://"+c.Servers[0].Door)
	b.sees("#health", "^healthy$")
	b.sees("#storage", "^$")
	c.addSet(c.Sets[0])
	c.Sets[0][1].Kill()
	b.sees("#sets", `1\tactive\t50%\t102\t[\d.:]+\tmember\t–\t–\tdoes not answer`)
	b.sees("#reasons", "storage node 102 of set 1")
}
