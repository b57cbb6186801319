package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/local"
)

var (
	shellBlock  = regexp.MustCompile("(?s)```(?:sh|console)\n(.*?)```")
	commandLine = regexp.MustCompile(`(?m)^(?:\$ )?((?:.*[|;] )?driftproof (?:.*\\\n)?.*)$`)
	// These need more than a running cluster, and have tests of their own.
	runElsewhere = regexp.MustCompile(`driftproof (` + strings.Join([]string{
		`dev`, `feed --follow`, `init trial`, `enroll`, `cert revoke`, `member`, `set `, // in this package
		`backups?`, `restore`, `upgrade`, `archive attach 's3`, // in internal/testing/operations
	}, "|") + `)`)
)

// What a page's commands take for granted, and something that they print.
var manualPages = map[string]struct {
	servers       int
	given, prints string
}{
	"README.md":                {prints: "1\n2\narrived\nloaded\n"},
	"subjects.md":              {prints: "depots/hamburg\t1\tdelivered\n"},
	"writing-a-worker.md":      {prints: "scans/0 to scans/1023"},
	"consumer-groups.md":       {prints: "billing/0 to billing/7"},
	"inboxes.md":               {prints: "arrivals/0 to arrivals/3"},
	"fencing-your-database.md": {prints: "1\n2\n3\n"},
	"cli.md":                   {given: `printf '#!/bin/sh\necho token $DRIFTPROOF_TOKEN' >report.sh; chmod +x report.sh`, prints: "token 1"},
	"erasure.md":               {given: "echo secret | driftproof append customers/7", prints: "is gone from all disks"},
	"security.md":              {prints: "scanners"},
	"storage.md": {
		servers: 3, prints: "/history",
		given: "seq 3 | driftproof append dock-4; driftproof group create billing --prefix scans/ --shares 1; mkdir history",
	},
}

// commandsIn returns the lines of a page's blocks that call the program.
func commandsIn(page string) (script string) {
	for _, block := range shellBlock.FindAllStringSubmatch(string(must(os.ReadFile(page))), -1) {
		for _, line := range commandLine.FindAllStringSubmatch(block[1], -1) {
			if !runElsewhere.MatchString(line[1]) {
				script += strings.ReplaceAll(line[1], "/mnt/history", `"$PWD/history"`) + "\n"
			}
		}
	}
	return script
}

// Each page's commands run in their order, against a cluster of its own.
func TestTheManualsCommandsRun(t *testing.T) {
	t.Parallel()
	for _, page := range append(must(filepath.Glob("../../docs/*/*.md")), "../../README.md") {
		name := filepath.Base(page)
		about, script := manualPages[name], commandsIn(page)
		if script == "" && about.prints == "" || strings.Contains(page, "/releases/") {
			continue
		}
		t.Run(name, func(t *testing.T) {
			s, _ := openCluster(t, local.Config{Servers: max(about.servers, 1), Secure: true})
			s.script(`set -e; driftproof() { "$0" "$@"; }; `+about.given+"\n"+script).exits(0, about.prints)
		})
	}
}

func TestTheManualsVouchDoesNothingAsItStands(t *testing.T) {
	s, _ := openCluster(t, local.Config{Servers: 1, Secure: true})
	for _, page := range []string{"operate/recovery.md", "operate/runbook.md"} {
		command := regexp.MustCompile(`(?m)^ *driftproof member vouch .*`).Find(must(os.ReadFile("../../docs/" + page)))
		s.script(`driftproof() { "$0" "$@"; }; `+string(command)).exits(2, "--above")
	}
}
