package cli

import (
	"context"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/prefix"
)

type keyCmd struct {
	Create keyCreateCmd `cmd:"" help:"Make a key and print its secret."`
	List   keyListCmd   `cmd:"" help:"List the keys."`
	Revoke keyRevokeCmd `cmd:"" help:"End a key at once."`
}

func (keyCmd) Help() string {
	return `A monitor key sees only the status and the metrics. A read key can also read and describe, a write key can also hold leases and append, and an admin key can do everything. The cluster keeps only a hash of each secret. From its first key on, a cluster lets in no client without one. A revoke takes effect at once, but succeeds only when every server has saved it.

Examples:

    (umask 077; driftproof key create scanners --role write --prefix scans/ > scanners.key)
    driftproof key revoke 2`
}

type keyCreateCmd struct {
	Name    string `arg:"" help:"A name for people."`
	Role    string `required:"" enum:"monitor,read,write,admin" placeholder:"ROLE" help:"One of ${enum}."`
	Prefix  string `help:"Reach only the shards and pools under this prefix: 'scans' reaches 'scans/1', but not 'scans-hr/1'."`
	Partial bool   `help:"Reach every name that starts with the prefix, as a '*' after it does."`
}

func (c keyCreateCmd) Run(a *app) error {
	if err := privateStdout(); err != nil {
		return err
	}
	if c.Partial {
		c.Prefix = prefix.Partial(prefix.Parse(c.Prefix).Stem).String()
	}
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		key, secret, err := client.Admin().CreateKey(ctx, driftproof.Key{Name: c.Name, Role: driftproof.Role(c.Role), Prefix: c.Prefix})
		if err == nil {
			notef("made key %d; keep its secret, which cannot be shown again", key.ID)
			if prefix.Parse(key.Prefix).Whole {
				notef("it reaches %q and names that start with %q; for every name that starts with %[1]q, give --partial", key.Prefix, key.Prefix+"/")
			}
			a.out.printf("%s\n", secret)
		}
		return err
	})
}

type keyListCmd struct{ format }

type keyView struct {
	ID     uint64          `json:"id"`
	Name   string          `json:"name"`
	Role   driftproof.Role `json:"role"`
	Prefix string          `json:"prefix"`
}

func (k keyView) cells() []any { return []any{k.ID, k.Name, k.Role, orDash(k.Prefix)} }

func (c keyListCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		keys, err := client.Admin().Keys(ctx)
		if err != nil {
			return err
		}
		return list(a.out, c.format, "ID NAME ROLE PREFIX", keys, func(k driftproof.Key) keyView { return keyView(k) })
	})
}

type keyRevokeCmd struct {
	ID uint64 `arg:"" help:"The key's id, as 'key list' shows it."`
}

func (c keyRevokeCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error { return client.Admin().RevokeKey(ctx, c.ID) })
}
