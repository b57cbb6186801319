package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/prefix"
)

type keyCmd struct {
	Create keyCreateCmd `cmd:"" help:"Make a key and print its secret."`
	List   keyListCmd   `cmd:"" help:"List the keys."`
	Limit  keyLimitCmd  `cmd:"" help:"Change how fast a key may write, and how many streams it may create."`
	Revoke keyRevokeCmd `cmd:"" help:"End a key at once."`
}

func (keyCmd) Help() string {
	return `A monitor key sees only the status and the metrics. A read key can also read and describe, a write key can also hold leases and append, and an admin key can do everything. The cluster keeps only a hash of each secret. From its first key on, a cluster lets in no client without one. A revoke takes effect at once, but succeeds only when every server has saved it.

Examples:

    (umask 077; driftproof key create scanners --role write --prefix scans/ > scanners.key)
    driftproof key limit 2 --bytes-per-second 10MB --max-streams 1000
    driftproof key revoke 2`
}

type keyCreateCmd struct {
	Name    string `arg:"" help:"A name for people."`
	Role    string `required:"" enum:"monitor,read,write,admin" placeholder:"ROLE" help:"One of ${enum}."`
	Prefix  string `help:"Reach only the shards and pools under this prefix: 'scans' reaches 'scans/1', but not 'scans-hr/1'."`
	Partial bool   `help:"Reach every name that starts with the prefix, as a '*' after it does."`
	keyLimitFlags
}

type keyLimitFlags struct {
	BytesPerSecond *byteSize `placeholder:"SIZE" help:"How fast it may append and publish through each door, such as 10MB. 0 means no limit, which is the default."`
	MaxStreams     *uint64   `placeholder:"N" help:"How many streams it may ever create by acquiring new names. The default is 10000000."`
}

func (f keyLimitFlags) limits() driftproof.KeyLimits {
	return driftproof.KeyLimits{BytesPerSecond: (*uint64)(f.BytesPerSecond), MaxStreams: f.MaxStreams}
}

type keyLimitCmd struct {
	ID uint64 `arg:"" help:"The key's id, as 'key list' shows it."`
	keyLimitFlags
}

func (c keyLimitCmd) Run(a *app) error {
	if c.keyLimitFlags == (keyLimitFlags{}) {
		return misuse(errors.New("give --bytes-per-second, --max-streams or both"))
	}
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		return client.Admin().LimitKey(ctx, c.ID, c.limits())
	})
}

func (c keyCreateCmd) Run(a *app) error {
	if err := privateStdout(); err != nil {
		return err
	}
	if c.Partial {
		c.Prefix = prefix.Partial(prefix.Parse(c.Prefix).Stem).String()
	}
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		key, secret, err := client.Admin().CreateKey(ctx, driftproof.Key{Name: c.Name, Role: driftproof.Role(c.Role), Prefix: c.Prefix, Limits: c.limits()})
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
	ID             uint64          `json:"id"`
	Name           string          `json:"name"`
	Role           driftproof.Role `json:"role"`
	Prefix         string          `json:"prefix"`
	Streams        uint64          `json:"streams"`
	MaxStreams     *uint64         `json:"max_streams,omitempty"`
	BytesPerSecond *uint64         `json:"bytes_per_second,omitempty"`
}

func (k keyView) cells() []any {
	streams, rate := fmt.Sprint(k.Streams), ""
	if k.MaxStreams != nil {
		streams += fmt.Sprint("/", *k.MaxStreams)
	}
	if k.BytesPerSecond != nil && *k.BytesPerSecond != 0 {
		rate = byteSize(*k.BytesPerSecond).String()
	}
	return []any{k.ID, k.Name, k.Role, orDash(k.Prefix), streams, orDash(rate)}
}

func (c keyListCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error {
		keys, err := client.Admin().Keys(ctx)
		if err != nil {
			return err
		}
		return listKeys(a, c.format, keys)
	})
}

func listKeys(a *app, f format, keys []driftproof.Key) error {
	return list(a.out, f, "ID NAME ROLE PREFIX STREAMS BYTES/S", keys, func(k driftproof.Key) keyView {
		return keyView{k.ID, k.Name, k.Role, k.Prefix, k.Streams, k.Limits.MaxStreams, k.Limits.BytesPerSecond}
	})
}

type keyRevokeCmd struct {
	ID uint64 `arg:"" help:"The key's id, as 'key list' shows it."`
}

func (c keyRevokeCmd) Run(a *app) error {
	return a.call(func(ctx context.Context, client *driftproof.Client) error { return client.Admin().RevokeKey(ctx, c.ID) })
}
