package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

const slowestAppends = 3

// slowAppend matches what a door logs: the time, the wait and its stages.
var slowAppend = regexp.MustCompile(`(?m)^time=\S*T(\S{12}).*"the slowest append of the last second" wait=(\S+) (queue=.* slow_appends=\d+)`)

// writeSlowest says where the slowest appends waited, so that a rare stall need not be repeated to be placed.
func writeSlowest(out io.Writer, logs []string) error {
	type logged struct {
		wait time.Duration
		line string
	}
	var all []logged
	for _, path := range logs {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for _, m := range slowAppend.FindAllStringSubmatch(string(text), -1) {
			wait, err := time.ParseDuration(m[2])
			if err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			all = append(all, logged{wait, fmt.Sprintf("%s at %s: wait=%s %s", strings.TrimSuffix(filepath.Base(path), ".log"), m[1], wait, m[3])})
		}
	}
	slices.SortFunc(all, func(a, b logged) int { return cmp.Compare(b.wait, a.wait) })
	fmt.Fprintf(out, "\nslow appends that the doors logged: %d\n", len(all))
	for _, l := range all[:min(len(all), slowestAppends)] {
		fmt.Fprintln(out, l.line)
	}
	return nil
}
