package cli

import (
	"errors"
	"fmt"
	"io/fs"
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
	err := errors.Join(checkApart(c.Storage, nil), c.check())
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
	if m.shared, err = c.serverConfig(last); err != nil {
		return err
	}
	lists, err := c.memberLists(last)
	if err != nil {
		return err
	}
	if c.Server == nil { // the folders do not tell which servers have been removed, and any one that is left leads to the others
		m.shared.Member = latestAtEachDoor(slices.Concat(lists...))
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
	// A recovery waits for each listed server, and one that an earlier `enroll` listed may never have been added.
	// A former member at the same address is of no use as a seed.
	m.shared.Member = append(slices.DeleteFunc(m.shared.Member, func(old string) bool {
		return !slices.Contains(lists[0], old) || strings.HasSuffix(old, ","+member.door)
	}), member.String())
	dir, err := m.server(member.id, *c.Server, nodeConfig{})
	if err == nil {
		a.out.printf("Copy %s to its machine, and run `driftproof server` with its config file, but not `driftproof found`. Then:\n\n  driftproof member add %s\n", dir, shellWords(member.String()))
	}
	return err
}

func (c enrollCmd) serverConfig(id uint64) (config nodeConfig, err error) {
	err = configFile(filepath.Join(c.Dir, fmt.Sprintf("server-%d", id), nodeConfigFile)).decode(&config)
	return config, err
}

// memberLists returns the members in the config of each server that still has one, by ascending id.
func (c enrollCmd) memberLists(last uint64) (lists [][]string, _ error) {
	for id := range last {
		if config, err := c.serverConfig(id + 1); err == nil {
			lists = append(lists, config.Member)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return lists, nil
}

// latestAtEachDoor leaves out repeats, and the members whose address a later one has taken.
func latestAtEachDoor(members []string) (latest []string) {
	for i, member := range members {
		if _, door, _ := strings.Cut(member, ","); !slices.Contains(members[:i], member) {
			latest = append(slices.DeleteFunc(latest, func(old string) bool { return strings.HasSuffix(old, ","+door) }), member)
		}
	}
	return latest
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
