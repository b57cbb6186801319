package recovery

import (
	"io"
	"math"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/rebuilt"
)

// This file is the only one of the package that moves events, and it deletes none. The committed fact that allows it is the
// recovery itself. See journal/deletion-gate.md.

// finishPunch does the rewrite that a node had begun by punching a run. The new index then shows the trims, like any other's.
func (e *entry) finishPunch(r catalog.Run) error {
	if r.Archived {
		return nil
	}
	h, err := e.Catalog.Hold(r)
	if err != nil {
		return err
	}
	defer h.Release()
	if !h.IsPunched(r) {
		return nil
	}
	return e.install(func(dst io.Writer) (catalog.Run, error) {
		info, err := h.WriteKept(e.ctx, dst, h.File, func(wire.ShardID) wire.Seq { return math.MaxInt64 }, e.Catalog.Scratch)
		return catalog.Run{Info: info}, err
	})
}

func (e *entry) install(write func(io.Writer) (catalog.Run, error)) error {
	draft, err := e.Catalog.Draft(write)
	if err != nil {
		return err
	} else if err := draft.Verify(e.ctx); err != nil {
		draft.Discard()
		return err
	}
	return e.Catalog.Install(draft)
}

// cut moves what lies past the fork to the folder of abandoned files.
func (e *entry) cut(objects []object) error {
	for _, o := range objects {
		if o.straddles {
			if err := e.takeIndex(o); err != nil {
				return err
			}
		}
	}
	e.Log.SetFloor(0) // the numbers of windows are used again too
	lostAny := e.Seen.GetKnown() > e.fork
	for _, r := range e.Catalog.Runs() {
		lost := e.isLost(r)
		if !lost && r.Through <= e.chain.Sealed {
			continue
		}
		parts, err := e.keep(r, lost)
		// What cannot be read here comes from a peer. If none has it, the status names the hole.
		if err != nil && !e.isDamage(r, err) && (!r.Archived || !e.Archive.Lost(e.ctx, err)) {
			return err
		} else if !lost {
			continue
		} else if err := e.Catalog.Abandon(r, parts...); err != nil {
			return err
		}
		lostAny = true
		e.Logger.Warn("a run holds entries that the log has lost, and was set aside", "run", r.Name(), "folder", catalog.AbandonedDir)
	}
	if !lostAny || !e.GetDated() {
		return nil
	}
	return e.setBundlesAside()
}

// takeIndex makes an object one of the node's runs, so that it is cut like the others.
func (e *entry) takeIndex(o object) error {
	return e.install(func(dst io.Writer) (catalog.Run, error) {
		_, err := io.Copy(dst, o.IndexBytes())
		return o.Run, err
	})
}

// setBundlesAside moves the bundles that may have counted after the fork.
func (e *entry) setBundlesAside() error {
	counted := map[wire.BundleName]bool{}
	for _, v := range e.Verdicts {
		name, _, _ := wire.ParseBundleName(v.GetName())
		counted[name], counted[rebuilt.Name(v)] = true, true
	}
	var names []wire.BundleName
	var body []byte
	lost := map[wire.BundleName]bool{}
	for _, name := range e.Log.Names(bundlelog.Windows{First: e.GetWindow(), End: math.MaxUint64}) {
		var err error
		if counted[name] {
			continue
		} else if body, err = e.Log.Get(name, bundlelog.AnySum, body); err == nil && len(body) > 0 {
			names, lost[name] = append(names, name), true
		}
	}
	if len(names) == 0 {
		return nil
	}
	file, err := e.Log.Export(catalog.AbandonedDir, names)
	if err != nil {
		return err
	}
	e.Logger.Warn("bundles may hold events that the log has lost, and were set aside", "bundles", len(names), "file", file)
	e.Log.Disown()
	return e.Log.Purge(e.ctx, 0, func(name wire.BundleName) (bool, error) { return !lost[name], nil })
}
