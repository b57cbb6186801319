//go:build integration

package web_test

import (
	"crypto/tls"
	"encoding/pem"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/driftprooftest"
)

// The examples in the docs are run as they stand, and their comments are what they must print.
func TestCurlExamples(t *testing.T) {
	page, err := os.ReadFile("../../../docs/reference/http-api.md")
	if err != nil {
		t.Fatal(err)
	}
	var script, want string
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(page), -1) {
		script += block[1]
	}
	for _, comment := range regexp.MustCompile(`(?m)^# (.*\n)`).FindAllStringSubmatch(script, -1) {
		want += comment[1]
	}
	run := func(t *testing.T, dir, addr, script string) {
		cmd := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", script)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "DRIFTPROOF_ADDR="+addr)
		if got, err := cmd.CombinedOutput(); err != nil || want == "" || string(got) != want {
			t.Fatalf("%v\ngot:\n%s\nwant:\n%s", err, got, want)
		}
	}
	t.Run("plain", func(t *testing.T) {
		run(t, "", driftprooftest.New(t, driftprooftest.Options{}).Servers()[0], script)
	})
	t.Run("tls", func(t *testing.T) {
		cluster, dir := driftprooftest.New(t, driftprooftest.Options{Secure: true}), t.TempDir()
		conn, err := tls.Dial("tcp", cluster.Servers()[0], cluster.Config().TLS)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		ca := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: conn.ConnectionState().VerifiedChains[0][1].Raw})
		if err := errors.Join(os.WriteFile(filepath.Join(dir, "ca.pem"), ca, 0o600),
			os.WriteFile(filepath.Join(dir, "key"), []byte("Authorization: Bearer "+cluster.Config().Key+"\n"), 0o600)); err != nil {
			t.Fatal(err)
		}
		run(t, dir, cluster.Servers()[0], strings.Replace(script, `"http://`, `--cacert ca.pem -H @key "https://`, 1))
	})
}
