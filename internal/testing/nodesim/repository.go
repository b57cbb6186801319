package nodesim

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// repository is a folder of incremental backups, and what its operators have been told. It needs world.mu.
type repository struct {
	*drive
	// running has what ends each command that uses the folder.
	running map[*process]func(power bool)
	// added has the backups that a command has confirmed, and the streams' bounds from before it began.
	added map[backup.ID]map[string]bounds
	// held has what each backup held when it was first found whole.
	held map[backup.ID]string
	// fewestKept is the lowest count that any prune has been given.
	fewestKept int
}

func (w *world) startRepository() {
	w.repository = &repository{drive: newDrive(newDice(w.seed, "repository")), running: map[*process]func(bool){},
		added: map[backup.ID]map[string]bounds{}, held: map[backup.ID]string{}, fewestKept: math.MaxInt}
	for _, name := range []string{"first user of the repository", "second user of the repository"} {
		machine := w.newProcess(w.newHost(name + "'s command")).host
		w.locked(func() { w.clients = append(w.clients, machine) })
		add := func(o operator) { o.addBackup(machine) }
		w.operate(name, add, add, func(o operator) { o.prune(machine) })
	}
}

func openRepository(folder disk.FS, p *process) backup.Repository {
	return backup.Repository{Objects: archive.New(archive.Folder{FS: folder}, p),
		Scratch: func() (backup.Scratch, error) { return disk.NewMem(nil).Create("scratch") }}
}

// afterPowerCut returns what the folder would hold if it lost its power now.
func (w *world) afterPowerCut() (folder *disk.Mem) {
	w.locked(func() { folder = w.repository.Clone() })
	folder.Crash()
	return folder
}

// command runs work in a process of its own, which may be killed at any change to the folder. A power cut ends all such processes.
func (o operator) command(machine *host, what string, work func(context.Context, operator, backup.Repository) error) {
	w, r := o.w, o.w.repository
	command := o
	command.p = w.newProcess(machine)
	ctx, ended := context.WithCancel(w.stormy)
	end := func(power bool) {
		command.p.kill(power)
		delete(r.running, command.p)
		ended()
	}
	changes, power := pick(o.dice, o.IntN(12), o.IntN(100), -1, -1), o.chance(0.5)
	folder := mount{command.p, r.drive, func() {
		if changes--; changes != -1 {
			return
		}
		w.notef("%v ends (power cut: %v)", command.p.host, power)
		if end(power); power {
			for _, end := range r.running {
				end(true)
			}
			r.Crash()
		}
	}}
	w.locked(func() { r.running[command.p], machine.window = end, pick(o.dice, 0, 4<<10) })
	w.notef("%v: %s", o.p.host, what)
	go func() {
		defer ended()
		w.notef("%v: %s: %v", o.p.host, what, work(context.Background(), command, openRepository(folder, command.p)))
	}()
	<-ctx.Done()
	w.locked(func() { end(false) })
	w.checkRepository(o.dice)
}

func (o operator) addBackup(machine *host) {
	full := o.chance(0.05)
	o.readGap = pick(o.dice, 0, 0, 20*time.Millisecond, 200*time.Millisecond)
	o.tempt()
	o.command(machine, fmt.Sprintf("add a backup (full: %v)", full), func(ctx context.Context, o operator, to backup.Repository) error {
		return o.addTo(ctx, to, full)
	})
}

func (o operator) prune(machine *host) {
	keep := pick(o.dice, 1, 2, 2, 4)
	o.w.locked(func() { o.w.repository.fewestKept = min(o.w.repository.fewestKept, keep) })
	o.command(machine, fmt.Sprint("prune all backups but ", keep), func(ctx context.Context, _ operator, from backup.Repository) error {
		_, err := from.Prune(ctx, keep)
		return err
	})
}

func (o operator) addTo(ctx context.Context, to backup.Repository, full bool) error {
	was, servers := o.w.ledger.bounds(), o.w.cluster.serversNow()
	var sources []backup.Source
	for _, i := range o.Perm(len(servers)) {
		sources = append(sources, func(ctx context.Context, has backup.Reach, read func(io.Reader) error) error {
			ctx, cancel := clock.WithTimeout(ctx, o.p, patience/3)
			defer cancel()
			resp, err := o.send(ctx, servers[i], http.MethodPost, has.Target(), nil)
			if err == nil {
				defer resp.Body.Close()
				err = backup.ReadAnswer(resp, slowly{ctx, o, resp.Body}, read)
			}
			o.w.notef("%v: copy from %v after %v: %v", o.p.host, servers[i], has, err)
			return err
		})
	}
	added, err := to.Add(ctx, o.w.cluster.id, full, sources)
	if err != nil {
		return err
	}
	o.w.notef("%v: added backup %v, of %d bytes", o.p.host, added.ID, added.Bytes)
	o.w.locked(func() {
		if o.w.repository.added[added.ID] = was; added.Diverged && !o.w.historyChanged {
			o.w.failf("backup %v began a new chain, though no event or log entry has been lost", added.ID)
		}
	})
	return nil
}

type slowly struct {
	ctx context.Context
	o   operator
	src io.Reader
}

func (s slowly) Read(b []byte) (int, error) {
	if s.o.readGap > 0 {
		s.o.p.rest(s.ctx, s.o.upTo(s.o.readGap))
	}
	return s.src.Read(b[:min(len(b), 32<<10)])
}

// checkRepository requires that a power cut would leave every confirmed backup that no prune was to delete, and that
// a backup which was once whole holds the same events for as long as it is listed.
func (w *world) checkRepository(d dice) {
	r := w.repository
	var added map[backup.ID]map[string]bounds
	w.locked(func() { added = maps.Clone(r.added) })
	ctx, from := context.Background(), openRepository(w.afterPowerCut(), w.observer)
	listed, err := from.List(ctx)
	w.must(err, "listing the backups")
	var kept int
	w.locked(func() { kept = r.fewestKept })
	pruned := func(id backup.ID) bool {
		return len(listed) >= kept && id.Compare(listed[len(listed)-kept].ID) < 0
	}
	for id := range added {
		if !pruned(id) && !slices.ContainsFunc(listed, func(b backup.Listed) bool { return b.ID == id }) {
			w.failf("backup %v was confirmed, and the repository has only %+v", id, listed)
		}
	}
	for i, l := range listed {
		var before string
		if w.locked(func() { before = r.held[l.ID] }); l.Problem == nil && before != "" && i > 0 && !d.chance(2/float64(len(listed))) {
			continue
		}
		b, err := from.Open(ctx, l.ID.String())
		if err != nil && before == "" && pruned(l.ID) { // a prune overtook it while it was being taken
			continue
		}
		w.must(err, "opening a backup of the repository")
		w.must(b.Whole(), "checking backup "+l.ID.String())
		var now string
		for id := range wire.ShardID(b.State.Shards()) {
			first, next := b.State.Bounds(id)
			now += fmt.Sprintf("%s %d-%d, ", b.State.AppendName(nil, id), first, next-1)
		}
		if w.locked(func() { r.held[l.ID] = now }); before != "" && before != now {
			w.failf("backup %v held %s and now holds %s", l.ID, before, now)
		}
	}
}

// insistOnAdding adds a backup with no fault, if the run has a repository, and offers all of its backups for a restore.
func (w *world) insistOnAdding(d dice) {
	if w.repository == nil {
		return
	}
	ctx, o := context.Background(), operator{w: w, p: w.observer, dice: d}
	w.within("an incremental backup with no fault", func() {
		for err := o.addTo(ctx, openRepository(w.repository.Mem, o.p), false); err != nil; err = o.addTo(ctx, openRepository(w.repository.Mem, o.p), false) {
			w.notef("add a backup: %v", err)
			w.sleep(time.Second)
		}
	})
	w.checkRepository(d)
	w.offerBackups(d, w.afterPowerCut())
}

// offerBackups makes one of a folder's confirmed backups a choice for a restore.
func (w *world) offerBackups(d dice, folder *disk.Mem) {
	listed, err := openRepository(folder, w.observer).List(context.Background())
	w.must(err, "listing the backups")
	b := pick(d, slices.DeleteFunc(listed, func(b backup.Listed) bool { return w.repository.added[b.ID] == nil || b.Problem != nil })...)
	w.backups = append(w.backups, saved{folder: folder, id: b.ID.String(), was: w.repository.added[b.ID]})
}

// pruneAndSearch prunes a copy of the repository down to its newest backup, and looks for the erased events in what is left.
func (w *world) pruneAndSearch(d dice, erased map[string]bounds) {
	if w.repository == nil {
		return
	}
	ctx, folder := context.Background(), w.afterPowerCut()
	_, err := openRepository(folder, w.observer).Prune(ctx, 1)
	w.must(err, "pruning with no fault")
	if erased != nil {
		w.searchDisk("the repository", folder, erased)
	}
	b, err := openRepository(folder, w.observer).Open(ctx, "")
	w.must(err, "opening the last backup after a prune")
	w.must(b.Whole(), "checking the last backup after a prune")
	w.offerBackups(d, folder)
}
