//go:build linux

package main

import (
	"bufio"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// The documented exit codes of the driftproof program.
const (
	exitFailed = 1
	exitLost   = 76
)

// command prepares a child that cannot outlive this process.
func command(env []string, program string, args ...string) *exec.Cmd {
	cmd := exec.Command(program, args...)
	cmd.Env, cmd.SysProcAttr = env, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// workCLI takes turns at `driftproof append` and `driftproof run`.
func (w *workerCmd) workCLI(ctx context.Context) error {
	self, err := os.Executable()
	for rng := random(w.Seed, w.Name); err == nil && sleep(ctx, 50*time.Millisecond); {
		shard, lease := namedShard(rng.IntN(namedShards)), "--lease="+w.Lease.String()
		if rng.IntN(2) == 0 {
			err = w.appendLines(command(w.env(), w.Binary, "append", shard, lease), shard, rng)
			continue
		}
		run := command(w.env(), w.Binary, "run", shard, lease, "--no-cgroup", "--", self, "hold", w.Out, w.Name, between(rng, 100, 3000).String())
		run.Stderr = os.Stderr
		if err = run.Run(); errors.As(err, new(*exec.ExitError)) {
			err = nil
		}
	}
	return err
}

func (w *workerCmd) appendLines(cmd *exec.Cmd, shard string, rng *rand.Rand) error {
	var complaint strings.Builder
	cmd.Stderr = &complaint
	input, inErr := cmd.StdinPipe()
	output, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
		return err
	}
	lines := 1 + rng.IntN(200)
	batches := make(chan string, lines)
	go func() {
		defer close(batches)
		defer input.Close()
		for range lines {
			batch := w.rec.newID()
			w.rec.add(entry{Kind: kindSend, Shard: shard, Batch: batch, Count: 1})
			batches <- batch
			if _, err := input.Write(append(payload(batch, 0), '\n')); err != nil {
				return
			}
			time.Sleep(10 * time.Millisecond)
		}
	}()
	for numbers := bufio.NewScanner(output); numbers.Scan(); {
		seq, _ := strconv.ParseUint(numbers.Text(), 10, 64)
		w.rec.add(entry{Kind: kindResult, Batch: <-batches, Outcome: stored, Seq: seq})
	}
	_ = cmd.Wait() // the exit code is judged below
	code, unconfirmed := cmd.ProcessState.ExitCode(), 0
	os.Stderr.WriteString(complaint.String())
	for batch := range batches {
		// Nobody interrupts the command, so it must have printed the number of every line that it stored.
		w.rec.add(entry{Kind: kindResult, Batch: batch, Outcome: notStored, Note: complaint.String()})
		unconfirmed++
	}
	ok := code == exitLost || code == exitFailed || code == 0 && unconfirmed == 0
	w.rec.probe("cli-exit", ok, "append exited with %d and left %d lines unconfirmed: %s", code, unconfirmed, &complaint)
	return nil
}

// holdCmd is the command that `driftproof run` runs. It ignores SIGTERM, and counts being alive as holding.
type holdCmd struct {
	Out  string        `arg:""`
	Name string        `arg:""`
	For  time.Duration `arg:""`
}

func (h *holdCmd) Run() error {
	token, err := strconv.ParseUint(os.Getenv("DRIFTPROOF_TOKEN"), 10, 64)
	if err != nil {
		return err
	}
	rec, err := newRecorder(h.Out, h.Name, "")
	if err != nil {
		return err
	}
	shard := os.Getenv("DRIFTPROOF_SHARD")
	rec.add(entry{Kind: kindGrant, Shard: shard, Token: token})
	for start := time.Now(); time.Since(start) < h.For; time.Sleep(10 * time.Millisecond) {
		rec.add(entry{Kind: kindHeld, Began: now(), Shard: shard, Token: token})
	}
	return nil
}
