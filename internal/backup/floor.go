package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"time"

	"github.com/driftproof/driftproof/internal/disk"
	"github.com/driftproof/driftproof/internal/wire"
)

// NoteFile lies in the folder of a backup, and holds the token floor of the last restore from that folder.
const NoteFile = "driftproof-last-restore"

// restoreGap is how many grants of one shard an earlier restored cluster is allowed, whatever the clocks say.
const restoreGap = 1 << 30

// Renew makes the state that of a new cluster, and returns the floor that all of its tokens are above.
//
// The state knows a ceiling for the cluster that it came from. It cannot know of other clusters that
// were restored from it, and which have issued tokens since. Two things stand in for that, and each
// is enough alone:
//
//   - last, the floor of the last restore, which needs no clock, but which a copy of the backup may lack.
//   - The wall clock. The floor rises by one each microsecond, faster than any shard is granted. It is
//     the Unix time, or if the ceiling is still ahead of that, the ceiling plus the backup's age.
//
// The floor is also at least above, which is the operator's word.
func (b *Backup) Renew(now time.Time, last, above wire.Token) (wire.Token, error) {
	age := wire.Token(max(now.Sub(b.Time).Microseconds(), 0))
	floor := max(b.State.TokenCeiling()+age, wire.Token(max(now.UnixMicro(), 0)), last+restoreGap, above)
	if err := b.State.Restored(floor); err != nil {
		return 0, fmt.Errorf("%w: check --above, the file %s and this machine's clock", err, NoteFile)
	}
	return floor, nil
}

// ReadNote returns the floor of the last restore from a folder of backups, or 0 if there was none.
func ReadNote(folder disk.FS) (wire.Token, error) {
	text, err := disk.ReadFile(folder, NoteFile)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	floor, err := strconv.ParseUint(string(bytes.TrimSpace(text)), 10, 53)
	if err != nil {
		return 0, fmt.Errorf("the file %s beside the backup should hold the last restore's token floor: mend it, or remove it and give --above", NoteFile)
	}
	return wire.Token(floor), nil
}

// WriteNote records a restore's floor. Call it before the new cluster can exist.
func WriteNote(folder disk.FS, floor wire.Token) error {
	return disk.Replace(folder, NoteFile, func(w io.Writer) error {
		_, err := fmt.Fprintln(w, uint64(floor))
		return err
	})
}
