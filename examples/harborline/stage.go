package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"github.com/driftproof/driftproof/internal/local"
)

// workerEnv makes this program a worker of that name.
const workerEnv = "HARBORLINE_WORKER"

// worker is the story's handle on a worker process.
type worker struct {
	*local.Process
	name string
	news chan news // closed when the process has ended
	// last is the latest append that the story has heard confirmed.
	last news
}

func startWorker(name string, addrs []string) (*worker, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	r, w, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer w.Close()
	cmd := exec.Command(self)
	cmd.Env = []string{workerEnv + "=" + name, "DRIFTPROOF_ADDR=" + strings.Join(addrs, ",")}
	cmd.Stdout, cmd.Stderr = w, os.Stderr
	process, err := local.Spawn(cmd)
	if err != nil {
		return nil, err
	}
	all := make(chan news, storyTimeout/scanEvery)
	go func() {
		defer r.Close()
		defer close(all)
		for lines := json.NewDecoder(r); ; {
			var n news
			if lines.Decode(&n) != nil {
				return
			}
			all <- n
		}
	}()
	return &worker{Process: process, name: name, news: all}, nil
}

// await returns once the worker has told count more news of one kind.
func (w *worker) await(ctx context.Context, count int, kind string) (n news, err error) {
	for count > 0 {
		var open bool
		select {
		case n, open = <-w.news:
		case <-ctx.Done():
			return n, fmt.Errorf("waiting to hear %q from %s: %w", kind, w.name, context.Cause(ctx))
		}
		if !open {
			return n, fmt.Errorf("%s ended without saying %q", w.name, kind)
		}
		if n.Kind == stored {
			w.last = n
		}
		if n.Kind == kind {
			count--
		}
	}
	return n, nil
}

// catchUp takes in the appends that the worker has told of so far.
func (w *worker) catchUp(ctx context.Context) error {
	_, err := w.await(ctx, len(w.news), stored)
	return err
}
