package cli

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

type enrollCmd struct {
	setupDir
	Server  *doorSpec  `required:"" xor:"kind" placeholder:"HOST[:PORT][@ZONE]" help:"A new server's door. It gets an id that no node has had."`
	Storage []doorSpec `required:"" xor:"kind" placeholder:"HOST[:PORT][@ZONE]" help:"New storage nodes: 3 or 5 for a new set, or one to replace another."`
	Gateway *doorSpec  `required:"" xor:"kind" placeholder:"HOST[:PORT][@ZONE]" help:"A new gateway."`
	issueFlags
}

func (enrollCmd) Help() string {
	return `The new certificate ends no later than those of the other nodes.

Examples:

    driftproof enroll harborline --gateway gw3
    driftproof enroll harborline --server db6@zone-a
    driftproof enroll harborline --storage st1,st2,st3`
}

func (c enrollCmd) Run(a *app) error {
	m := nodeMaker{issueFlags: c.issueFlags, dir: c.Dir, now: a.clock.Wall()}
	err := c.check()
	if err != nil {
		return err
	}
	if m.ca, err = c.authority(); err != nil {
		return err
	}
	if m.Lifetime, err = c.lifetimeBeside(m.now, c.Lifetime); err != nil {
		return err
	}
	last := highest("server", c.nodes())
	if err := configFile(filepath.Join(c.Dir, fmt.Sprintf("server-%d", last), nodeConfigFile)).decode(&m.shared); err != nil {
		return err
	}
	if c.Gateway != nil {
		number, err := c.nextNumber("gateway")
		if err != nil {
			return err
		}
		dir, err := m.gateway(number, *c.Gateway)
		if err == nil {
			a.out.printf("Copy %s to its machine, and run `driftproof gateway` with its config file.\n", dir)
		}
		return err
	}
	id, err := c.nextNumber("server", "storage") // the two kinds share their ids
	if err != nil {
		return err
	}
	if c.Server == nil {
		return c.enrollStorage(a, m, id)
	}
	member := c.Server.member(id)
	first, err := c.firstServer(last)
	if err != nil {
		return err
	}
	// A recovery waits for each listed server, and one that an earlier `enroll` listed may never have been added.
	// A former member at the same address is of no use as a seed.
	m.shared.Member = append(slices.DeleteFunc(m.shared.Member, func(old string) bool {
		return !slices.Contains(first.Member, old) || strings.HasSuffix(old, ","+member.door)
	}), member.String())
	dir, err := m.server(member.id, *c.Server, nodeConfig{})
	if err == nil {
		a.out.printf("Copy %s to its machine, and run `driftproof server` with its config file, but not `driftproof found`. Then:\n\n  driftproof member add %s\n", dir, shellWords(member.String()))
	}
	return err
}

// firstServer returns the config of the server with the lowest id that still has a folder.
func (c enrollCmd) firstServer(last uint64) (config nodeConfig, err error) {
	first := last
	for _, name := range c.nodes() {
		if id := highest("server", []string{name}); id != 0 {
			first = min(first, id)
		}
	}
	err = configFile(filepath.Join(c.Dir, fmt.Sprintf("server-%d", first), nodeConfigFile)).decode(&config)
	return config, err
}

func (c enrollCmd) enrollStorage(a *app, m nodeMaker, first uint64) error {
	specs, err := m.storage(first, c.Storage)
	if err != nil {
		return err
	}
	for i, door := range c.Storage {
		a.out.printf("Copy %s to %s, and run `driftproof storage` with its config file.\n", filepath.Join(c.Dir, fmt.Sprintf("storage-%d", first+uint64(i))), door.host)
	}
	a.out.printf("Then:\n\n")
	if len(specs) == 3 || len(specs) == 5 {
		a.out.printf("  driftproof set add %s\n", shellWords(specs...))
		return nil
	}
	for _, spec := range specs {
		a.out.printf("  driftproof set replace OLD_ID %s\n", shellWords(spec))
	}
	return nil
}
