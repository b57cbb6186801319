// Where runs a scenario with TLS, as driftlab does, and says where its time went. It needs Linux.
//
//	go run ./bench/where scenarios/harborline.toml duration=20s seed=7
//
// Arguments after the file override its keys. It prints when each phase of the start had finished, how long single requests
// took, what each kind of process did meanwhile, the worst seconds, and the stages of any append that a door logged as slow.
// journal/where-the-time-goes.md explains the columns. It exits with 1 if a promise was broken.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"

	"github.com/driftproof/driftproof/internal/testing/lab"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

func main() {
	lab.RunIfChild()
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "where:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	if len(args) == 0 {
		return errors.New("name a scenario's file, and then any keys to override, as in duration=20s")
	}
	s, err := scenario.Load(args[0], args[1:]...)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "where-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()

	sampled := make(chan []sample)
	go func() { sampled <- watch(ctx, dir) }()
	r, err := lab.Run(ctx, s, lab.RunOptions{Options: lab.Options{Dir: dir, Progress: os.Stderr}, TLS: true, Keep: true})
	stop()
	samples := <-sampled
	if err != nil {
		return err
	}
	records, _ := filepath.Glob(filepath.Join(dir, "*", "record", "raw"))
	if len(records) != 1 {
		return errors.New("the run left no record")
	}
	start, err := readStart(records[0])
	if err != nil {
		return err
	}
	if err := writeTables(os.Stdout, s, r, start, samples); err != nil {
		return err
	}
	logs, _ := filepath.Glob(filepath.Join(dir, "*", "logs", "*.log"))
	if err := writeSlowest(os.Stdout, logs); err != nil {
		return err
	} else if len(r.Violations) > 0 {
		return fmt.Errorf("a promise was broken: %s", r.Violations[0])
	}
	return nil
}
