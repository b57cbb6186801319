package archiver

import (
	"testing"
	"time"
)

func TestTheScrubOfALargerArchiveIsFaster(t *testing.T) {
	const year = 1_100_000_000_000_000
	if pass := pauseInScrub(year, false) * (year / scrubBytes); pass > longestPass || pass < longestPass/2 {
		t.Errorf("a year's archive takes %v", pass)
	}
	if pause := pauseInScrub(1<<40, false); pause != time.Second {
		t.Errorf("a small archive has pauses of %v", pause)
	}
}
