package replica

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// The file is a line with its version, and then a line for each secret. It needs no checksum, since
// a damaged secret is only one that opens no pass.
const passesFile, passesHead = "passes", "driftproof pass secrets 1"

// passSecrets are what doors derive clients' passes from. A worker with no connection cannot get a new pass
// with an unknown one, so its pass must outlast a restart of every node and the loss of the server that it
// came from. Each server therefore keeps all the servers' latest secrets on its disk, and tells them to doors.
type passSecrets struct {
	fs      disk.FS
	logger  *slog.Logger
	changed wake.Bell
	saved   []byte // what save last wrote to passesFile

	mu   sync.Mutex
	own  []byte   // new at each start, and after a node has been barred
	kept [][]byte // the most recently heard last
}

// all leaves out the secrets that follow a bar which this server has yet to enforce.
func (p *passSecrets) all() [][]byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(p.kept), func(s []byte) bool { return datagram.GenerationOf(s) > datagram.GenerationOf(p.own) })
}

func (p *passSecrets) current() []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.own
}

// replace forgets the secrets of earlier generations.
func (p *passSecrets) replace(generation uint64) {
	secret := datagram.NewSecretOf(generation)
	p.mu.Lock()
	p.own = secret
	p.kept = slices.DeleteFunc(p.kept, p.isOutdated)
	p.mu.Unlock()
	p.keep(secret)
}

func (p *passSecrets) isOutdated(secret []byte) bool {
	return datagram.GenerationOf(secret) < datagram.GenerationOf(p.own)
}

// KeepPassSecret implements door.Voter.
func (r *Replica) KeepPassSecret(secret []byte) { r.passes.keep(secret) }

func (p *passSecrets) keep(secret []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isOutdated(secret) {
		return
	}
	others := slices.DeleteFunc(p.kept, func(known []byte) bool { return bytes.Equal(known, secret) })
	if len(others) == len(p.kept) {
		p.changed.Ring()
	}
	p.kept = append(others[max(len(others)+1-datagram.KeptByAServer, 0):], secret)
}

// loadPassSecrets reads the secrets of earlier starts, and saves a new one before any pass can come from it.
// No failure stops the server: passes then last only as long as some door does, until a save succeeds.
func loadPassSecrets(folder disk.FS, logger *slog.Logger) *passSecrets {
	p := &passSecrets{fs: folder, logger: logger, own: datagram.NewSecret(), changed: wake.NewBell()}
	text, err := disk.ReadFile(p.fs, passesFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.logger.Warn("cannot read the secrets of clients' passes", "error", err)
	}
	if lines := bytes.Split(text, []byte("\n")); string(lines[0]) == passesHead {
		p.kept = lines[1:]
	}
	p.keep(p.own)
	<-p.changed
	if err := p.save(); err != nil {
		p.changed.Ring()
	}
	return p
}

func (p *passSecrets) save() error {
	p.mu.Lock()
	lines := append([][]byte{[]byte(passesHead)}, p.kept...)
	p.mu.Unlock()
	if text := bytes.Join(lines, []byte("\n")); !bytes.Equal(text, p.saved) {
		if err := disk.WriteFile(p.fs, passesFile, text); err != nil {
			return err
		}
		p.saved = text
	}
	return nil
}

// keepSaving spares the door's links from waiting for the disk.
func (p *passSecrets) keepSaving(ctx context.Context, clk clock.Clock) {
	for p.changed.Wait(ctx) {
		err := p.save()
		if err != nil {
			p.logger.Warn("cannot save the secrets of clients' passes; trying again", "error", err)
		}
		for err != nil && clock.Sleep(ctx, clk, time.Second) == nil {
			err = p.save()
		}
	}
}
