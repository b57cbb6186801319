package replica

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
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
	own     []byte // new at each start
	changed wake.Bell

	mu   sync.Mutex
	kept [][]byte // the most recently heard last
}

func (p *passSecrets) all() [][]byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.kept)
}

// KeepPassSecret implements door.Voter.
func (r *Replica) KeepPassSecret(secret []byte) {
	p := &r.passes
	p.mu.Lock()
	defer p.mu.Unlock()
	others := slices.DeleteFunc(p.kept, func(known []byte) bool { return bytes.Equal(known, secret) })
	if len(others) == len(p.kept) {
		p.changed.Ring()
	}
	p.kept = append(others[max(len(others)+1-datagram.KeptByAServer, 0):], secret)
}

// loadPassSecrets reads the secrets of earlier starts, and saves a new one before any pass can come from it.
// No failure stops the server: passes then last only as long as some door does, until a save succeeds.
func (r *Replica) loadPassSecrets() {
	p := &r.passes
	p.own, p.changed = datagram.NewSecret(), wake.NewBell()
	text, err := disk.ReadFile(r.cfg.FS, passesFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.cfg.Logger.Warn("cannot read the secrets of clients' passes", "error", err)
	}
	if lines := bytes.Split(text, []byte("\n")); string(lines[0]) == passesHead {
		p.kept = lines[1:]
	}
	r.KeepPassSecret(p.own)
	<-p.changed
	if err := r.savePassSecrets(); err != nil {
		p.changed.Ring()
	}
}

func (r *Replica) savePassSecrets() error {
	return disk.Replace(r.cfg.FS, passesFile, func(w io.Writer) error {
		_, err := w.Write(bytes.Join(slices.Insert(r.passes.all(), 0, []byte(passesHead)), []byte("\n")))
		return err
	})
}

// keepSavingPassSecrets spares the door's links from waiting for the disk.
func (r *Replica) keepSavingPassSecrets() {
	for r.passes.changed.Wait(r.ctx) {
		err := r.savePassSecrets()
		if err != nil {
			r.cfg.Logger.Warn("cannot save the secrets of clients' passes; trying again", "error", err)
		}
		for err != nil && clock.Sleep(r.ctx, r.cfg.Clock, time.Second) == nil {
			err = r.savePassSecrets()
		}
	}
}
