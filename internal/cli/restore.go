package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/server"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// restoredData is the subfolder that holds the nodes' data folders.
const restoredData = "data"

type restoreCmd struct {
	File      string       `arg:"" help:"The backup: a file, or a folder or a bucket of backups."`
	Dir       string       `arg:"" optional:"" help:"A new folder for the new cluster."`
	Backup    string       `placeholder:"ID" help:"Which backup of a folder or a bucket, as 'backups list' names it. The default is the newest."`
	Check     bool         `help:"Only check the backup, as a restore would."`
	Server    []doorSpec   `placeholder:"HOST[:PORT][@ZONE]" help:"The new servers' doors, as for 'init'. Without this or --member, the folder is one for 'dev'."`
	Gateway   []doorSpec   `placeholder:"HOST[:PORT][@ZONE]" help:"The new gateways, with --server."`
	Member    []memberSpec `sep:" " placeholder:"ID=PEER_ADDR,DOOR_ADDR" help:"Make only the data folders, for these servers: no certificates, keys or config files."`
	Port      int          `placeholder:"7400" help:"The first door's port, for 'dev'."`
	Above     uint64       `placeholder:"TOKEN" help:"The highest token that your workers or databases have seen. --server and --member need it, and a restore for 'dev' asks for it when it cannot tell."`
	KeepKeys  []string     `placeholder:"ID" help:"The backup's keys that stay valid, or 'all'. The others are revoked, as they may have been since the backup."`
	Retention string       `placeholder:"keep|drop" help:"What becomes of the backup's retention rules, which may have been lifted since. The restore asks for it if there are any."`

	StorageSet  []setSpec `sep:"none" placeholder:"HOST[:PORT][@ZONE],..." help:"The 3 or 5 nodes of one new storage set, with --server. Repeat it for more sets. Without any, the servers hold all events."`
	StorageSets int       `placeholder:"N" help:"How many storage sets of 3 nodes, for 'dev'."`

	DeferEvents bool `help:"Leave the events out of the data folders, so that this machine need not hold or read them. Each node then fetches its own."`
	FetchEvents bool `help:"On a node: put the events in its data folder, which --defer-events made. The other flags do not apply."`

	AcceptLoss bool `help:"If the backup lacks events, leave gaps for them."`
	BesideOld  bool `help:"With --server or --member, go on though something answers at an old server's address, as for a rehearsal."`
	leaseFlag
	issueFlags
}

func (restoreCmd) Help() string {
	return `Makes a new cluster, with a new id, whose tokens are above any that the old one could have issued. Run it once, on one machine, and copy the folders to the servers. The backup is checked in full before anything is written. Stop the old cluster for good before the new one serves workers. With --server or --member, the restore needs --above, and is refused while anything answers at an old server's address. Without --longest-lease, the new cluster serves reads at once, but opens no session for an hour.

Examples:

    driftproof restore --check monday.backup
    driftproof restore monday.backup trial --longest-lease 0s && driftproof dev --dir trial
    driftproof restore monday.backup harborline2 --server db1,db2,db3,db4,db5 --gateway gw1,gw2 --above 81734 --keep-keys 2,5 --retention keep
    driftproof restore /mnt/backups large2 --backup 1-16798 --above 81734 --server db1,db2,db3 --storage-set st1,st2,st3 --storage-set st4,st5,st6`
}

func (c restoreCmd) Validate() error {
	switch {
	case c.Check != (c.Dir == ""):
		return errors.New("give a new folder to restore into, or else --check")
	case c.File == "-":
		return errors.New("a backup is checked before it is used, so it cannot come from standard input: save it to a file first")
	case len(c.Gateway)+len(c.StorageSet) > 0 && len(c.Server) == 0:
		return errors.New("--gateway and --storage-set go with --server")
	case c.StorageSets < 0 || c.StorageSets > 0 && len(c.Server)+len(c.Member) > 0:
		return errors.New("--storage-sets takes a count, for a cluster that `dev` runs; with --server, give --storage-set for each set")
	case c.DeferEvents && len(c.Server)+len(c.Member) == 0:
		return errors.New("--defer-events goes with --server or --member")
	case c.FetchEvents && (c.Check || c.Backup != "" || len(c.Server)+len(c.Member) > 0):
		return errors.New("--fetch-events takes only the backups' folder or bucket, and the node's data folder")
	case len(c.Server) > 0 && len(c.Member) > 0:
		return errors.New("give --server or --member, not both")
	case c.Port != 0 && len(c.Server)+len(c.Member) > 0:
		return errors.New("--port is for a cluster that `dev` runs; --server and --member take their own ports")
	}
	return cmp.Or(checkRetention(c.Retention), c.leaseFlag.check())
}

func (c restoreCmd) setup() setupFlags {
	return setupFlags{Dir: c.Dir, Server: c.Server, Gateway: c.Gateway, StorageSet: c.StorageSet, issueFlags: c.issueFlags}
}

func (c restoreCmd) Run(a *app) error {
	if err := c.check(); err != nil {
		return err
	}
	if info, err := os.Stat(c.File); !isFolder(c.File) || err == nil && info.IsDir() {
		return c.fromRepository(a)
	} else if c.Backup != "" || c.DeferEvents || c.FetchEvents {
		return fmt.Errorf("--backup, --defer-events and --fetch-events need a folder or a bucket of backups, and %s is neither", c.File)
	}
	file, err := os.Open(c.File)
	if err != nil {
		return err
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return errors.Join(err, fmt.Errorf("%s must be a plain file, since it is checked before it is used", c.File))
	}
	b, err := backup.Open(a.ctx, file)
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	return c.restore(a, b, backup.FolderNotes{FS: disk.Dir(filepath.Dir(c.File))})
}

func (c restoreCmd) fromRepository(a *app) error {
	repository, err := a.repository(c.File)
	if err != nil {
		return err
	}
	open := repository.Open
	if c.FetchEvents {
		if err = server.FetchEvents(a.ctx, c.Dir, nil, repository); err == nil {
			a.out.printf("%s has its events, and its node can start.\n", c.Dir)
		}
		return err
	} else if c.DeferEvents {
		open = repository.OpenDeferred
	}
	b, err := open(a.ctx, c.Backup)
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	} else if isFolder(c.File) {
		return c.restore(a, b, backup.FolderNotes{FS: disk.Dir(c.File)})
	}
	return c.restore(a, b, backup.BucketNotes{Archive: repository.Objects})
}

func (c restoreCmd) restore(a *app, b *backup.Backup, beside backup.Notes) error {
	if err := c.judge(a, b); err != nil {
		return err
	}
	kept, err := c.keptKeys(b)
	if err != nil {
		return err
	}
	showKeys(a, b.State.ValidKeys(), kept)
	if zones := b.State.Placement().GetPreferred(); len(zones) > 0 {
		a.out.printf("The old leader preferred zone %s. A restore keeps no preferred zones, so run `driftproof leader prefer` on the new cluster.\n", strings.Join(zones, ", then "))
	}
	if folders := b.ArchiveFolders(); len(folders) > 0 {
		a.out.printf("The old cluster's archive is the subfolder %s. The new one has no archive until you give it the setting or run `driftproof archive attach`, "+
			"and none of its erasures reaches that subfolder.\n", strings.Join(folders, " and "))
	}
	if err := c.decideRules(a, b); err != nil || c.Check {
		return err
	}
	if len(c.Server)+len(c.Member) > 0 && !c.BesideOld {
		if err := a.checkOldStopped(b); err != nil {
			return err
		}
	}
	if err := c.renew(a, b, beside); err != nil {
		return err
	}
	if b.State.AwaitLeases(0, c.LongestLease); c.LongestLease == nil {
		b.State.Restore().AwaitAnyLease()
	}
	if b.State.OpensIn() > 0 {
		a.out.printf("The new cluster opens no session in its first %v, until every lease of the old one has run out. `driftproof reopen` shortens that.\n", b.State.OpensIn().Round(time.Second))
	}
	a.out.printf("A restore brings back the events that were trimmed or erased after the backup, so repeat those commands.\n")
	b.State.RevokeKeysExcept(kept)
	switch {
	case len(c.Server) > 0:
		err = c.secured(a, b)
	case len(c.Member) > 0:
		err = c.bare(a, b)
	default:
		err = c.forDev(a, b)
	}
	if err != nil {
		return fmt.Errorf("%w\nRemove %s before you try again", err, c.Dir)
	} else if c.DeferEvents {
		a.out.printf("\nBefore a server or a storage node starts, run this on its machine. Prune nothing until all have:\n\n  driftproof restore %s DATA_FOLDER --fetch-events\n", shellWords(c.File))
	}
	return nil
}

// judge says whether the backup is sound, and fails if it lacks events whose loss nobody has accepted.
func (c restoreCmd) judge(a *app, b *backup.Backup) error {
	if len(b.Holes) == 0 && c.DeferEvents {
		a.out.printf("The backup is whole, and each node will check the events that it fetches: %s.\n", describeBackup(b.Manifest))
		return nil
	} else if len(b.Holes) == 0 {
		a.out.printf("The backup is sound: %s.\n", describeBackup(b.Manifest))
		return nil
	}
	rows := [][]any{{"SHARD", "MISSING", "DELETES"}}
	for _, h := range b.Holes {
		deletes := fmt.Sprint("every event before ", h.End)
		if h.Gap {
			deletes = "nothing, and leaves a gap"
		}
		rows = append(rows, []any{string(b.State.AppendName(nil, h.Shard)), fmt.Sprintf("%d to %d", h.First, h.End-1), deletes})
	}
	if a.out.table(rows); c.AcceptLoss {
		b.AcceptLoss()
	}
	if err := b.Whole(); err != nil {
		return fmt.Errorf("%s: %w. Use another backup, or add --accept-loss to give those events up", c.File, err)
	}
	a.out.printf("The backup lacks events of the streams above, which a restore gives up. All else is sound: %s.\n", describeBackup(b.Manifest))
	return nil
}

// check finds what it can before the long read of the backup.
func (c restoreCmd) check() (err error) {
	switch {
	case c.Check || c.FetchEvents:
		return nil
	case c.Above == 0 && len(c.Server)+len(c.Member) > 0:
		return fmt.Errorf("%w, since this backup may have been restored elsewhere. Give --above with the highest token "+
			"that your workers or databases have seen, or 1 if nothing outside Driftproof keeps tokens", backup.ErrNeedsAbove)
	case len(c.Server) > 0:
		return c.setup().check()
	case len(c.Member) > 0:
		_, err = membership(c.Member)
	default:
		if err = local.CheckPort(cmp.Or(c.Port, defaultPort)); err != nil {
			err = fmt.Errorf("%w, with --port", err)
		}
	}
	if entries, _ := os.ReadDir(c.Dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty, and a restore replaces nothing: name a new folder", c.Dir)
	}
	return err
}

func (c restoreCmd) renew(a *app, b *backup.Backup, beside backup.Notes) error {
	last, err := beside.LastRestore(a.ctx)
	if err != nil {
		return err
	}
	dir := stateDir("restores")
	var family backup.Family
	if dir != "" {
		if family, err = b.Family(disk.Dir(dir)); err != nil {
			return fmt.Errorf("cannot read the record of earlier restores: %w. Fix that, or set XDG_STATE_HOME to another folder", err)
		}
	}
	floor, err := b.Renew(a.ctx, a.clock, last.Or(family.Last), wire.Token(c.Above))
	if err != nil {
		return err
	}
	record := backup.NewRecord(a.clock, floor)
	noted, kept := beside.NoteRestore(a.ctx, record), errNoHome
	if dir != "" {
		kept = family.Add(record)
	}
	// Only a record can tell a later restore of tokens that are ahead of its clock.
	ahead := floor > backup.ClockToken(a.clock.Wall())
	if ahead && noted != nil && kept != nil {
		return fmt.Errorf("the new tokens would be ahead of this machine's clock, and the restore cannot be recorded, so a later one could go below them. "+
			"Correct the clock, or set XDG_STATE_HOME to a folder that will last: %w", errors.Join(noted, kept))
	} else if noted != nil && kept != nil {
		notef("cannot record this restore (%v). A later one may then not notice if its machine's clock is behind", noted)
	}
	if a.out.printf("Every new token is above %d.\n", floor); ahead {
		notef("these tokens are ahead of the clock until %s. Until then, give --above to every restore of this cluster or its ancestors",
			time.UnixMicro(int64(floor)).UTC().Format(time.RFC3339))
	}
	return nil
}

func (c restoreCmd) forDev(a *app, b *backup.Backup) error {
	id := security.NewClusterID(nil)
	if err := c.replaceAdminKey(a, id, b); err != nil {
		return err
	}
	cluster, err := local.Open(local.Config{ID: id, Dir: c.Dir, Port: c.Port, DefaultPort: defaultPort, StorageSets: c.StorageSets, Backup: b})
	if err != nil {
		return err
	}
	a.out.printf("Made cluster %s. To run it:\n\n  driftproof dev --dir %s\n", cluster.ID, shellWords(c.Dir))
	return cluster.Close()
}

func (c restoreCmd) bare(a *app, b *backup.Backup) error {
	id := security.NewClusterID(nil)
	if err := c.replaceAdminKey(a, id, b); err != nil {
		return err
	}
	if err := c.foundAll(id, c.Member, &pb.Genesis{}, b); err != nil {
		return err
	}
	a.out.printf("Made cluster %s. Copy each folder in %s to an empty place on its server, and run `driftproof server` on it with --cluster %[1]s and these members.\n",
		id, filepath.Join(c.Dir, restoredData))
	return nil
}

func (c restoreCmd) secured(a *app, b *backup.Backup) error {
	setup, id := c.setup(), security.NewClusterID(nil)
	secret, hash := security.NewKey(id)
	if err := setup.write(a, id, secret, nodeConfig{}); err != nil {
		return err
	}
	key := security.FirstKey(hash)
	key.Name += "-" + id
	if err := c.foundStorage(id, b); err != nil {
		return err
	}
	if err := c.foundAll(id, setup.members(), &pb.Genesis{Keys: []*pb.Key{key}}, b); err != nil {
		return err
	}
	a.out.printf(`Made cluster %s in %s, with a new CA and a new admin key. On each machine, move the old folders aside.
Copy each node's folder to its machine, as /etc/driftproof, and each data folder from %s into
its %s. Do not run 'found'. Then:

  driftproof server  --config /etc/driftproof/driftproof.toml   # on each server
  driftproof storage --config /etc/driftproof/driftproof.toml   # on each storage node, if any
  driftproof gateway --config /etc/driftproof/driftproof.toml   # on each gateway, if any
  . %s && driftproof status --wait   # here
`, id, c.Dir, filepath.Join(c.Dir, restoredData), c.DataDir, shellWords(filepath.Join(c.Dir, clientEnvFile)))
	return nil
}

// foundStorage makes the data folders of the storage nodes, whose ids follow the servers'.
func (c restoreCmd) foundStorage(cluster string, b *backup.Backup) error {
	sets, id := make([][]*pb.SetMember, len(c.StorageSet)), uint64(len(c.Server))
	for i, set := range c.StorageSet {
		for _, door := range set.nodes {
			id++
			sets[i] = append(sets[i], &pb.SetMember{Id: id, PeerAddr: door.storageNode(id).PeerAddr})
		}
	}
	if err := b.Place(sets); err != nil {
		return err
	}
	for _, n := range slices.Concat(sets...) {
		dir := filepath.Join(c.Dir, restoredData, fmt.Sprintf("storage-%d", n.GetId()))
		if err := server.FoundStorage(dir, server.Founding{Cluster: cluster, ID: n.GetId(), Backup: b}); err != nil {
			return err
		}
	}
	return nil
}

func (c restoreCmd) foundAll(cluster string, specs []memberSpec, genesis *pb.Genesis, b *backup.Backup) error {
	members, err := membership(specs)
	if err != nil {
		return err
	}
	for _, m := range members {
		dir := filepath.Join(c.Dir, restoredData, fmt.Sprintf("server-%d", m.GetId()))
		if err := server.Found(dir, server.Founding{Cluster: cluster, ID: m.GetId(), Members: members, Genesis: genesis, Backup: b}); err != nil {
			return err
		}
	}
	return nil
}
