package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

const defaultPort = 7400

type devCmd struct {
	Servers     int    `placeholder:"3" help:"How many servers: 1, 3 or 5."`
	Gateways    int    `placeholder:"N" help:"How many gateways."`
	StorageSets int    `placeholder:"N" help:"How many storage sets of 3 nodes, beside set 0, which is the servers."`
	Dir         string `placeholder:"DIR" help:"Where data and logs go. The default is .driftproof/PORT."`
	Port        int    `placeholder:"7400" help:"The first door's port. The others follow it, and all ports lie within 100 of it."`
}

func (devCmd) Help() string {
	return `Runs each node as its own process on loopback, with no TLS or keys, until Ctrl-C. The same folder resumes the same cluster. Kill or pause a node to see what happens: it is not started again.

Examples:

    driftproof dev
    driftproof dev --servers 5 --gateways 2 --storage-sets 2 --port 8400 --dir /tmp/trial`
}

// readyTimeout allows for a long log to be replayed.
const readyTimeout = time.Minute

func (c devCmd) Run(a *app) (err error) {
	if !slices.Contains([]int{0, 1, 3, 5}, c.Servers) {
		return &exitError{exitUsage, fmt.Errorf("--servers is 1, 3 or 5, not %d", c.Servers)}
	}
	if err := local.CheckFirstPort(c.Port); err != nil {
		return misuse(err)
	}
	dir := cmp.Or(c.Dir, filepath.Join(".driftproof", strconv.Itoa(cmp.Or(c.Port, defaultPort))))
	cluster, err := local.Open(local.Config{Dir: dir, Servers: c.Servers, Gateways: c.Gateways, StorageSets: c.StorageSets, Port: c.Port, DefaultPort: defaultPort})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	if err := cluster.Start(a.ctx); a.ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	rows := [][]any{{"NODE", "DOOR", "PID", "LOG"}}
	for _, n := range cluster.Nodes() {
		rows = append(rows, []any{n.Name, n.Door, n.PID(), filepath.Join(dir, filepath.Base(n.LogFile))})
	}
	a.out.table(rows)
	go announce(*a, cluster)
	return watchNodes(a, cluster)
}

// announce says when the cluster takes appends.
func announce(a app, cluster *local.Cluster) {
	addrs := strings.Join(cluster.Addrs(), ",")
	a.connection = connection{Addr: addrs, ExpectCluster: cluster.ID, Timeout: readyTimeout}
	var status driftproof.Status
	err := addSets(&a, cluster)
	if err == nil {
		status, err = a.status(true)
	}
	switch {
	case a.ctx.Err() != nil:
	case errors.Is(err, driftproof.ErrUnauthenticated):
		a.out.printf("\nCluster %s is running at %s, and needs a key. Ctrl-C stops it.\n", cluster.ID, addrs)
	case errors.Is(err, driftproof.ErrRefused):
		notef("%v", err)
	case err != nil || status.Health == driftproof.Down:
		notef("the cluster is not ready after %v; see `driftproof status --addr %s` and the logs", readyTimeout, addrs)
	default:
		a.out.printf("\nCluster %s is ready. Ctrl-C stops it. In another terminal, try:\n\n", cluster.ID)
		a.out.printf("  export DRIFTPROOF_ADDR=%s DRIFTPROOF_EXPECT_CLUSTER=%s\n  echo hello | driftproof append greetings\n  driftproof read greetings\n\n", addrs, cluster.ID)
	}
}

// addSets adds the storage sets that the cluster has never had.
func addSets(a *app, cluster *local.Cluster) error {
	if len(cluster.Sets) == 0 {
		return nil
	}
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		if _, err := client.Admin().Retention(ctx); err != nil { // this waits for a leader
			return err
		}
		had, err := client.Admin().Sets(ctx)
		for i := max(len(had), 1) - 1; err == nil && i < len(cluster.Sets); i++ {
			var nodes []driftproof.StorageNode
			for _, n := range cluster.Sets[i] {
				nodes = append(nodes, driftproof.StorageNode{ID: n.ID, PeerAddr: n.Peer})
			}
			_, err = client.Admin().AddSet(ctx, nodes...)
		}
		return err
	})
}

// watchNodes reports the nodes that end, until it is interrupted or none is left.
func watchNodes(a *app, cluster *local.Cluster) error {
	nodes := cluster.Nodes()
	ended := make(chan *local.Node, len(nodes))
	for _, n := range nodes {
		go func() {
			<-n.Done()
			ended <- n
		}()
	}
	for range nodes {
		select {
		case <-a.ctx.Done():
			return nil
		case n := <-ended:
			notef("%s has ended (%v). To start it again:\n  %s", n.Name, cmp.Or(n.Err(), errors.New("stopped")), shellWords(n.Command()...))
		}
	}
	return errors.New("every node has ended; the same command resumes the cluster")
}

// shellWords quotes words for a POSIX shell.
func shellWords(words ...string) string {
	quoted := slices.Clone(words)
	for i, word := range words {
		if word == "" || strings.Trim(word, alphanumeric+"-_./:=,") != "" {
			quoted[i] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
		}
	}
	return strings.Join(quoted, " ")
}
