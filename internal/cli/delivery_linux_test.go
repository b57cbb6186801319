package cli

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAFeedResumesIntoAFileThatItMayNotRead(t *testing.T) {
	file, err := os.OpenFile(filepath.Join(t.TempDir(), "out"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o200)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	var d delivery
	if _, err := file.WriteString("a line\n"); err != nil || d.watch(file) != nil {
		t.Fatal("the file cannot be written", err)
	}
	ended := make(chan error)
	go func() {
		// Root may read any file, so this thread gives that up. It ends with the goroutine.
		runtime.LockOSThread()
		_ = unix.Setfsuid(65534)
		ended <- d.endAtLine(true)
	}()
	if err := <-ended; err != nil {
		t.Error(err)
	}
}
