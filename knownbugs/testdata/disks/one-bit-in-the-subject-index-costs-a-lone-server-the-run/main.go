package main

// One bit is wrong in the index of subjects of a lone server's run. In the control none is.

import (
	"fmt"
	"os"
	"strings"
	"time"

	dp "github.com/driftproof/driftproof"
)

func main() {
	servers = []int{1}
	found()
	c := dial()
	l := must(c.Acquire(bg, "scans"))
	var batch []dp.Message
	for i := range 20000 {
		batch = append(batch, dp.Message{Subject: fmt.Sprint("parcel-", i), Data: []byte("loaded")})
	}
	must(l.AppendMessages(nil, batch...))
	do("erase") // which seals the events now
	disk, run := diskFor(1), &inode{}
	disk.Lock()
	for _, file := range disk.inodes {
		if file.links > 0 && strings.HasSuffix(file.path, ".run") && file.size > run.size {
			run = file
		}
	}
	if at := run.size - 10000; !control { // the index of subjects is the last third of this run
		run.write([]byte{run.pages[at/pageSize][at%pageSize] ^ 1}, at)
	}
	disk.Unlock()
	n := 0
	for _, err := range c.Read(within(20*time.Second), "scans", dp.ReadOptions{}) {
		check(err)
		n++
	}
	say("all %d events can be read", n)

	// This reads all history, and so finds the damage now and not at the next background check.
	show(20*time.Second, "set", "accept-loss")
	show(20*time.Second, "set", "accept-loss", "--accept-risk")
	check(os.Mkdir(work+"/backups", 0o700))
	backup, _ := show(40*time.Second, "backup", "--to", work+"/backups")
	erase, _ := show(20*time.Second, "erase")
	if first := must(c.Describe(bg, "scans")).First; first != 1 {
		end(1, "BUG: accept-loss has deleted %d sound events", first-1)
	} else if backup != 0 || erase != 0 {
		end(1, "BUG: all %d events are sound, but the backup gave %d and the erasure %d (-1 is no end), and accept-loss offers only to drop the whole run", n, backup, erase)
	}
	end(0, "not shown: the backup and the erasure have ended, and all events are kept")
}
