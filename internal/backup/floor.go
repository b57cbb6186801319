package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// minGap is how far the clock must be past every token that is known: about 2 s.
	minGap = 1 << 21
	// maxWait is how long a restore waits for that.
	maxWait = 10 * time.Second
	// restoreGap is how many grants of one shard an earlier restored cluster is allowed: about 18 minutes.
	restoreGap = 1 << 30
)

// ErrNeedsAbove is wrapped by the refusal of a restore that cannot tell how high tokens have been.
var ErrNeedsAbove = errors.New("the restore cannot tell how high tokens have been")

// ClockToken returns the Unix time in microseconds, which rises faster than any shard is granted.
func ClockToken(t time.Time) wire.Token { return wire.Token(max(t.UnixMicro(), 0)) }

// grants is more than any shard can have had since a restore, or unknown if the time since is. The wall clock cannot say
// how long that was, since it may have been set back, but the boot clock of the same boot can. A shard is granted far less
// than once in 4 µs.
func (r Record) grants(c clock.Clock, unknown wire.Token) wire.Token {
	if r.boot == "" || r.boot != clock.BootID() || c.Boot() < r.at {
		return unknown
	}
	return min(max(wire.Token(c.Boot().Sub(r.at).Microseconds()/4), minGap), restoreGap)
}

// ceiling is above every token of the cluster that a restore made.
func (r Record) ceiling(c clock.Clock) wire.Token {
	if r.Floor == 0 {
		return 0
	}
	return r.Floor + r.grants(c, restoreGap)
}

// Renew makes the state that of a new cluster, and returns the floor that all of its tokens are above.
// last is the earlier restore with the highest floor that is known, and above is the operator's word, or 0.
//
// The floor is the time. That is all that orders restores which know nothing of each other, and it does so
// only while no floor is ahead of the true time. So where the time is not enough, Renew refuses without above. With it,
// the floor goes no further than is needed to clear the tokens that are known: a margin could take it past the true time.
// See journal/token-floor.md.
func (b *Backup) Renew(ctx context.Context, c clock.Clock, last Record, above wire.Token) (wire.Token, error) {
	highest, ceiling := b.State.HighestToken(), b.State.TokenCeiling()
	for _, due := range []wire.Token{highest + minGap, last.ceiling(c), ClockToken(b.Time)} {
		if wait := time.UnixMicro(int64(due)).Sub(c.Wall()); wait > 0 && wait <= maxWait {
			// The extra covers a wall clock that runs slow, as while it is being corrected.
			if err := clock.Sleep(ctx, c, wait+wait/8+time.Millisecond); err != nil {
				return 0, err
			}
		}
	}
	wall := c.Wall()
	now := ClockToken(wall)
	floor, doubt := max(now, above), ""
	if now < ceiling {
		doubt = "the cluster in the backup was itself restored less than 13 days ago"
	}
	if now < ClockToken(b.Time) {
		doubt = fmt.Sprintf("the backup is dated after this machine's time, %s", wall.UTC().Format(time.RFC3339))
	}
	if now < highest+minGap {
		floor, doubt = max(floor, highest+minGap), "the backup's tokens are ahead of this machine's clock"
	}
	if now < last.ceiling(c) {
		floor, doubt = max(floor, last.Floor+last.grants(c, minGap)), "an earlier restore's tokens may be ahead of this machine's clock"
	}
	if doubt != "" && above == 0 {
		return 0, fmt.Errorf("%w, since %s. Give --above with the highest token that your workers or databases have seen. The highest known here is %d",
			ErrNeedsAbove, doubt, max(highest, last.Floor, 1))
	}
	archived := b.ArchiveFolders()
	if err := b.State.Restore().Begin(floor); err != nil {
		return 0, fmt.Errorf("%w: check --above, the file %s and this machine's clock", err, NoteFile)
	}
	b.State.Restore().NameEarlierCluster(b.Cluster, archived)
	if b.State.Restore().NoteErasure(b.RestoredErasure); b.Erasure > inheritedErasure {
		b.State.Restore().NoteErasure(b.Erasure)
	}
	return floor, nil
}
