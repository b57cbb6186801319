package lab

import (
	"errors"
	"strings"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/client/verify"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/testing/lab/report"
)

func TestCopiesThatWereNotComparedFailTheRunUnderThatName(t *testing.T) {
	state := func(id uint64, text string) verify.Server {
		return verify.Server{ID: id, Digest: &pb.Digest{State: []byte(text)}}
	}
	compared := func(expected []verify.Copy, third verify.Server) []entry {
		v := verify.Compare([]verify.Server{state(1, "a"), state(2, "a"), third}, expected)
		return []entry{{Compared: comparisonOf(driftproof.Verification{Problems: v.Problems})}}
	}
	const notChecked, broken = "failed, since not every promise could be checked", "broke a promise"
	unread := []verify.Copy{{Set: 1, Node: 101}}
	for title, c := range map[string]struct {
		entries       []entry
		verdict, text string
	}{
		"all agree":                {compared(nil, state(3, "a")), "passed", ""},
		"a server is behind":       {compared(unread, verify.Server{ID: 3, Err: errors.New("catching up")}), notChecked, "catching up"},
		"a server differs":         {compared(nil, state(3, "b")), broken, "server 3 differs"},
		"one differs, one is gone": {compared(unread, state(3, "b")), broken, "no server read it"},
		"no host has compared":     {nil, notChecked, "first storage host"},
	} {
		run, r := runOf(t, c.entries...), new(report.Report)
		run.scenario.Cluster.StorageSets = 1
		if run.fillCopies(r); r.Verdict() != c.verdict || !strings.Contains(strings.Join(r.Violations, "\n"), c.text) {
			t.Errorf("%s: it %s, with %q", title, r.Verdict(), r.Violations)
		}
	}
}
