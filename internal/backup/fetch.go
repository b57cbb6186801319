package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// One machine must decide a restore, but need not carry it: each node can fetch its own runs from the repository.

// OrderFile is in a restored data folder for as long as that lacks its runs, and says which those are.
const OrderFile = "fetch-events.json"

const orderVersion = 1

type order struct {
	Version    int    `json:"version"`
	Backup     string `json:"backup"`
	Cluster    string `json:"cluster"`
	Sets       []int  `json:"sets"`
	AcceptLoss bool   `json:"accept_loss"`
}

func parseOrder(text []byte) (o order, _ error) {
	if json.Unmarshal(text, &o) != nil || o.Version != orderVersion || o.Backup == "" || len(o.Sets) == 0 || slices.Min(o.Sets) < 0 || slices.Max(o.Sets) >= sets.Max {
		return o, fmt.Errorf("%s is damaged, or not from this version of Driftproof", OrderFile)
	}
	return o, nil
}

// OpenDeferred is Open for a restore whose nodes will each call Fetch. It reads only the runs' indexes.
func (r Repository) OpenDeferred(ctx context.Context, id string) (*Backup, error) {
	return r.open(ctx, id, noRun, func(id ID, b *Backup) error {
		b.deferred = id.String()
		return b.checkEvents()
	})
}

func (b *Backup) writeOrder(folder disk.FS, held []wire.SetID) error {
	o := order{Version: orderVersion, Backup: b.deferred, Cluster: b.Cluster, AcceptLoss: b.accepted}
	for _, set := range held {
		o.Sets = append(o.Sets, int(set))
	}
	return disk.Replace(folder, OrderFile, func(w io.Writer) error { return json.NewEncoder(w).Encode(o) })
}

// Fetch checks the runs that a data folder's order names, and puts them in it. If it is interrupted, it can be called again.
func (r Repository) Fetch(ctx context.Context, folder disk.FS) error {
	text, err := disk.ReadFile(folder, OrderFile)
	if err != nil {
		return err
	}
	o, err := parseOrder(text)
	if err != nil {
		return err
	}
	var held []wire.SetID
	for _, set := range o.Sets {
		held = append(held, wire.SetID(set))
	}
	needed := func(run object) bool { return o.AcceptLoss || slices.Contains(held, run.set) }
	b, err := r.open(ctx, o.Backup, needed, func(_ ID, b *Backup) error {
		if b.Cluster != o.Cluster {
			return fmt.Errorf("it is not the backup of cluster %q that the folder was restored from", o.Cluster)
		}
		if o.AcceptLoss { // only all the sets' runs show where the holes are
			defer b.AcceptLoss()
			return b.checkEvents()
		}
		b.runs = slices.DeleteFunc(b.runs, func(r storedRun) bool { return !slices.Contains(held, r.set) })
		return b.trimAsRuns()
	})
	if err != nil {
		return err
	}
	for _, set := range held {
		if err := empty(folder, storage.RunsDir(set)); err != nil {
			return err
		}
	}
	if err := b.unpack(folder, held); err != nil {
		return err
	}
	return errors.Join(folder.Remove(OrderFile), folder.SyncDir("."))
}

// empty removes what an earlier call may have left.
func empty(folder disk.FS, dir string) error {
	names, err := folder.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for i := 0; i < len(names) && err == nil; i++ {
		err = folder.Remove(path.Join(dir, names[i]))
	}
	return err
}
