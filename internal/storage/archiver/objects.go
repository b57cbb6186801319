package archiver

import (
	"context"
	"io"
	"strings"

	"github.com/driftproof/driftproof/internal/storage/run"
)

// Listed is an object of the set that has events. It may be committed or not, of any history, and an unfinished upload.
type Listed struct {
	Name  string
	Run   run.Info
	Bytes io.ReaderAt
}

// Objects lists them in every place. It fails unless each place answers, and is the cluster's own.
func (ar *Archiver) Objects(ctx context.Context) (all []Listed, _ error) {
	if ar.cfg.Places.Known() == nil && !ar.hasEarlierObjects() {
		return nil, nil
	}
	names, err := ar.listOwn(ctx)
	for _, name := range names {
		if info, ours := ar.ParseObject(name); ours && info.Events > 0 && !strings.Contains(name, IndexCopyExt) {
			all = append(all, Listed{name, info, object{ar.cfg.Places, ctx, name, info.Bytes, scan}})
		}
	}
	return all, err
}
