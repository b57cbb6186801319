package main

import (
	"strings"
	"testing"
)

func TestAKeysPrefixEndsAtABoundary(t *testing.T) {
	s, _ := newCluster(t, 1)
	as := func(secret string) shell { return s.with("DRIFTPROOF_KEY=" + strings.TrimSpace(secret)) }
	admin := as(s.ok("key", "create", "root", "--role", "admin"))
	scanner := as(admin.pipe("", "key", "create", "scanners", "--role", "admin", "--prefix", "scans").exits(0, `"scans/"`))
	scanner.ok("pool", "create", "scans", "--shards", "2")
	scanner.pipe("x\n", "append", "scans/dock").exits(0)
	scanner.pipe("x\n", "append", "scans-hr/1").exits(1, "reaches only")
	scanner.pipe("", "read", "scans-hr/1").exits(1, "reaches only")
	as(admin.ok("key", "create", "all", "--role", "write", "--prefix", "scans", "--partial")).pipe("x\n", "append", "scans-hr/1").exits(0)
}

func TestARuleThatMatchesNothingSaysSo(t *testing.T) {
	s, _ := newCluster(t, 1)
	s.ok("pool", "create", "scans", "--shards", "2")
	s.pipe("x\n", "append", "log").exits(0)
	for rule, want := range map[string]string{
		"scans":           `no stream is named "scans"; a rule for streams such as "scans/0" must be set as a prefix`,
		"lgo":             `no stream is named "lgo"`,
		"scnas/ --prefix": `no stream's name starts with "scnas/"`,
		"scans/ --prefix": "", "scans/1": "", "log": "",
	} {
		c := s.pipe("", strings.Fields("retention set --max-age 7d "+rule)...)
		c.exits(0, want)
		if got := c.stderr.String(); strings.Count(got, "matches nothing") != min(len(want), 1) {
			t.Errorf("the rule %s gave %q", rule, got)
		}
	}
}
