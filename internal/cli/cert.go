package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/net/security"
)

// setupDir is a folder that `init` made.
type setupDir struct {
	Dir string `arg:"" help:"The folder that 'driftproof init' made."`
}

func (s setupDir) authority() (*security.Authority, error) {
	ca, err := security.LoadAuthority(s.Dir)
	if err != nil {
		return nil, fmt.Errorf("%w; name the folder that `driftproof init` made", err)
	}
	return ca, nil
}

// nodes returns the names of the nodes' folders.
func (s setupDir) nodes() (names []string) {
	entries, _ := os.ReadDir(s.Dir) // authority has reported a folder that cannot be read
	for _, e := range entries {
		if _, err := os.Stat(security.FilesIn(filepath.Join(s.Dir, e.Name())).Cert); err == nil {
			names = append(names, e.Name())
		}
	}
	return names
}

// lifetimeBeside shortens a new certificate's lifetime, so that it ends with the other nodes' certificates.
func (s setupDir) lifetimeBeside(now time.Time, lifetime age) (age, error) {
	for _, name := range s.nodes() {
		end, err := security.EndOf(filepath.Join(s.Dir, name))
		if err != nil {
			return 0, err
		}
		if !end.After(now) {
			return 0, fmt.Errorf("the certificate of %s has expired, so a new node would refuse it: run `driftproof cert renew` first", name)
		}
		lifetime = min(lifetime, age(end.Sub(now)))
	}
	return lifetime, nil
}

// update changes every node's folder, and says what to do next.
func (s setupDir) update(a *app, change func(dir string) error, next string) error {
	for _, name := range s.nodes() {
		if err := change(filepath.Join(s.Dir, name)); err != nil {
			return err
		}
	}
	a.out.printf("Updated %s.\n%s\n", strings.Join(s.nodes(), ", "), next)
	return nil
}

type lifetimeFlag struct {
	Lifetime age `default:"730d" help:"How long the certificates last."`
}

func (f lifetimeFlag) check() error {
	if f.Lifetime == 0 {
		return misuse(errors.New("--lifetime must be positive"))
	}
	return nil
}

type certCmd struct {
	Renew     certRenewCmd     `cmd:"" help:"Give every node a new key and certificate."`
	NewCA     certNewCACmd     `cmd:"" name:"new-ca" help:"Make a new CA, which overlaps with the old."`
	DropOldCA certDropOldCACmd `cmd:"" name:"drop-old-ca" help:"Trust only the newest CA."`
	Revoke    certRevokeCmd    `cmd:"" group:"operate" help:"Have the running cluster refuse a gateway's certificate."`
}

func (certCmd) Help() string {
	return `All but revoke change the files in the folder that 'driftproof init' made. Copy node.pem, node.key and ca.pem to the nodes afterward: a node reads them within seconds, with no restart.

To replace the CA, copy those files to all nodes after each of these, and ca.pem to all clients after the first:

    driftproof cert new-ca harborline
    driftproof cert renew harborline
    driftproof cert drop-old-ca harborline`
}

type certRenewCmd struct {
	setupDir
	lifetimeFlag
}

func (c certRenewCmd) Run(a *app) error {
	ca, err := c.authority()
	if err = errors.Join(err, c.check()); err != nil {
		return err
	}
	now := a.clock.Wall() // all certificates must end together, or those that outlast the others refuse them
	return c.update(a, func(dir string) error { return ca.Renew(dir, now, time.Duration(c.Lifetime)) },
		"Copy node.pem, node.key and ca.pem from each folder to its node. Leave out the config file, which would replace the node's own settings.")
}

type certRevokeCmd struct {
	Node string `arg:"" help:"The node's folder, or its certificate."`
}

func (certRevokeCmd) Help() string {
	return `The other nodes close the gateway's connections, and refuse its earlier and later certificates too. A server or a storage node is refused as soon as it has been removed, and needs this only if it was never added, or if an earlier release removed it from a set.

A node sees the API keys of its clients, so the command then lists the keys to replace.

Example:

    driftproof cert revoke harborline/gateway-2`
}

func (c certRevokeCmd) Run(a *app) error {
	if info, err := os.Stat(c.Node); err == nil && info.IsDir() {
		c.Node = security.FilesIn(c.Node).Cert
	}
	cert, err := security.ReadCertificate(c.Node)
	if err != nil {
		return err
	}
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		if err := client.Admin().RevokeCertificate(ctx, cert); err != nil {
			return err
		}
		a.out.printf("The nodes refuse %s from now on, and tell their clients to. One that reaches no other door still trusts it, so if its key was stolen, also replace the CA.\n", c.Node)
		// Any client may have come to that node, and it is no witness of which did.
		keys, err := client.Admin().Keys(ctx)
		if err != nil {
			return fmt.Errorf("the certificate is revoked, but the API keys that the node may have seen were not listed; run the command again: %w", err)
		}
		if len(keys) == 0 {
			return nil
		}
		a.out.printf("It may have seen these API keys. Unless you are sure that nobody got into it, replace each with `driftproof key create` and `key revoke`.\n")
		return listKeys(a, format{}, keys)
	})
}

type certNewCACmd struct{ setupDir }

func (c certNewCACmd) Run(a *app) error {
	old, err := c.authority()
	if err != nil {
		return err
	}
	ca, err := old.Replace(a.clock.Wall())
	if err != nil {
		return err
	}
	return c.update(a, ca.Trust, "Copy ca.pem to every node and every client. Only then run `driftproof cert renew`.")
}

type certDropOldCACmd struct{ setupDir }

func (c certDropOldCACmd) Run(a *app) error {
	ca, err := c.authority()
	if err != nil {
		return err
	}
	for _, name := range c.nodes() {
		if err := ca.Signed(filepath.Join(c.Dir, name)); err != nil {
			return fmt.Errorf("%w; run `driftproof cert renew` and copy its files to the nodes first", err)
		}
	}
	if err := ca.DropOlder(); err != nil {
		return err
	}
	return c.update(a, ca.Trust, "Copy ca.pem to every node and every client.")
}
