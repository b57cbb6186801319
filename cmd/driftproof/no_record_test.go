package main

import (
	"strings"
	"testing"
)

func TestServerWithNoFolderForItsRecordDegradesTheStatus(t *testing.T) {
	s, c := newCluster(t, 1)
	n := c.Servers[0]
	s.equal(n.Stop(), nil)
	n.Env = append(n.Env, "DRIFTPROOF_RECORD_DIR=", "XDG_STATE_HOME=/dev/null")
	s.equal(n.Start(t.Context()), nil)
	s.pipe("event\n", "append", "s").exits(0)
	eventually(t, "the status names the flag", func() bool {
		status := s.script(`"$0" status; true`).exits(0)
		return strings.Contains(status, "degraded") && strings.Contains(status, "--record-dir")
	})
}
