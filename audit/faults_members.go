//go:build linux

package main

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

// changeServer puts a new server on the spare machine in the place of an old one, by these `member` commands, while
// another fault strikes. The old one is dead from the start, or else runs on for a while as if nothing had happened.
func (t *track) changeServer(old *process, commands ...string) {
	fresh := t.enroll()
	alive := append(slices.Clone(t.servers), fresh)
	t.listMembers(alive)
	if t.rng.IntN(3) == 0 {
		t.note("lose %s for good", old.name)
		old.stop(syscall.SIGKILL)
		alive = without(alive, []*process{old})
	}
	fresh.start()

	t.meanwhile(alive, func() {
		for _, name := range commands {
			args := map[string][]string{"add": {member(fresh)}, "remove": {fmt.Sprint(old.id)}, "replace": {fmt.Sprint(old.id), member(fresh)}}[name]
			t.changeMembers(name, args)
		}
	})

	t.servers[slices.Index(t.servers, old)] = fresh
	t.rec.add(entry{Kind: kindMembers, Members: ids(t.servers)})
	t.listMembers(t.servers)
	time.Sleep(between(t.rng, 0, 1500))
	old.stop(syscall.SIGTERM)
	t.spoiled.Store(true)
}

// enroll readies the spare machine as a new server with an empty disk.
func (t *track) enroll() *process {
	t.setupMu.Lock()
	defer t.setupMu.Unlock()
	p := t.spare()
	_, err := t.driftproof("enroll", t.path("setup"), "--server", p.door())
	must(err)
	t.lastID++
	t.install(p, t.lastID)
	t.note("enroll %s with the id %d", p.name, p.id)
	t.emptyDisk(p)()
	t.reboot(p)
	return p
}

// changeMembers repeats a command until it has worked. A removal that is repeated may find its work done.
func (t *track) changeMembers(name string, args []string) {
	tries := 0
	err := retry(func() error {
		tries++
		_, err := t.driftproof(slices.Concat([]string{"member", name, "--no-discovery"}, args)...)
		if err != nil && name == "remove" && tries > 1 && strings.Contains(err.Error(), "not found") {
			return nil
		}
		return err
	})
	t.note("member %s %v took %d tries", name, args, tries)
	t.rec.probe("members", err == nil, "%v", err)
}

func member(p *process) string { return fmt.Sprintf("%d=%s:27450,%s", p.id, p.host, p.door()) }

var memberList = regexp.MustCompile(`(?m)^member = \[[^]]*\]`)

// listMembers brings the config files up to date, as docs/operate/deploying.md asks.
func (t *track) listMembers(servers []*process) {
	t.setupMu.Lock()
	defer t.setupMu.Unlock()
	list := "member = ["
	for _, p := range servers {
		list += fmt.Sprintf("%q,", member(p))
	}
	for _, p := range slices.Concat(servers, t.gateways, t.stores) {
		if p.config == "" {
			continue
		}
		config, err := os.ReadFile(p.config)
		must(err)
		must(os.WriteFile(p.config+".new", memberList.ReplaceAllLiteral(config, []byte(list+"]")), 0o600))
		must(os.Rename(p.config+".new", p.config))
	}
}
