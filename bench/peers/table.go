package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// targetP99 is the wait, in milliseconds, under which a rate counts as served well.
const targetP99 = 10

// The table's labels, by which it is also read back.
const (
	tableTitle = "p99 in ms @connections. "
	ratesLabel = "offered/s"
	peakLabel  = "peak/s"
	behindCell = "behind"
)

// best is a point, and the connection count that gave it.
type best struct {
	point
	conns int
}

// column holds a system's best figures over its trials.
type column struct {
	system string
	ladder map[int]best
	peak   best
}

func (r *results) columns() (columns []*column) {
	for _, t := range r.Trials {
		if t.Failure != "" {
			continue
		}
		if len(columns) == 0 || columns[len(columns)-1].system != t.System {
			columns = append(columns, &column{system: t.System, ladder: map[int]best{}})
		}
		c := columns[len(columns)-1]
		for _, p := range t.Ladder {
			if old, ok := c.ladder[p.Offered]; !ok || old.Overloaded || !p.Overloaded && p.P99 < old.P99 {
				c.ladder[p.Offered] = best{p, t.Conns}
			}
		}
		if t.Peak.Achieved >= c.peak.Achieved {
			c.peak = best{t.Peak, t.Conns}
		}
	}
	return columns
}

// servedWell returns the highest offered rate that met the target, or 0.
func (c *column) servedWell() (highest int) {
	for rate, p := range c.ladder {
		if !p.Overloaded && p.P99 <= targetP99 {
			highest = max(highest, rate)
		}
	}
	return highest
}

func (r *results) table() string {
	var text strings.Builder
	shape := fmt.Sprint(r.Shards, " shards")
	if r.PerWorker > 0 {
		shape = fmt.Sprintf("A connection for each %g events/s", r.PerWorker)
	}
	fmt.Fprintf(&text, "%s%s, %g s a run, seed %d, %d cores (%s), sync %.2f ms\n",
		tableTitle, shape, r.Seconds, r.Seed, r.Machine.Cores, r.Machine.CPU, r.Machine.SyncMs)
	columns := r.columns()
	grid := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	row := func(label string, cell func(*column) string) {
		for _, c := range columns {
			label += "\t" + cell(c)
		}
		fmt.Fprintln(grid, label)
	}
	rates := map[int]best{}
	for _, c := range columns {
		maps.Copy(rates, c.ladder)
	}
	row(ratesLabel, func(c *column) string { return c.system })
	for _, rate := range slices.Sorted(maps.Keys(rates)) {
		row(strconv.Itoa(rate), func(c *column) string {
			p, ok := c.ladder[rate]
			switch {
			case !ok:
				return "-"
			case p.Overloaded:
				return behindCell
			}
			return fmt.Sprintf("%.2f@%d", p.P99, p.conns)
		})
	}
	row(fmt.Sprintf("p99<=%d up to", targetP99), func(c *column) string { return strconv.Itoa(c.servedWell()) })
	if r.PerWorker == 0 {
		row(peakLabel, func(c *column) string { return fmt.Sprintf("%d@%d", c.peak.Achieved, c.peak.conns) })
		row(" its p99", func(c *column) string { return fmt.Sprintf("%.0f", c.peak.P99) })
		row(" server cores", func(c *column) string { return fmt.Sprintf("%.1f", c.peak.ServerCores) })
		row(" server GiB", func(c *column) string { return fmt.Sprintf("%.1f", c.peak.ServerGiB) })
		row(" driver cores", func(c *column) string { return fmt.Sprintf("%.1f", c.peak.DriverCores) })
	}
	grid.Flush()

	var passed, failed []string
	for _, t := range r.Trials {
		if name := fmt.Sprintf("%s@%d", t.System, t.Conns); t.Failure == "" {
			passed = append(passed, name)
		} else {
			failed = append(failed, name)
		}
	}
	fmt.Fprintln(&text, "stored = acknowledged, stale token refused:", strings.Join(passed, " "))
	if len(failed) > 0 {
		fmt.Fprintln(&text, "FAILED, and left out:", strings.Join(failed, " "))
	}
	return text.String()
}

// A curve is what the chart shows of one system.
type curve struct {
	system      string
	rates, p99s []float64
	peak        float64
}

// parseTable reads the last table in a text.
func parseTable(text string) (conditions string, curves []curve, err error) {
	at := strings.LastIndex(text, tableTitle)
	if at < 0 {
		return "", nil, fmt.Errorf("found no table: its first line starts with %q", tableTitle)
	}
	conditions, text, _ = strings.Cut(text[at+len(tableTitle):], "\n")
	for line := range strings.Lines(text) {
		cells := strings.Fields(line)
		if len(cells) > 1 && cells[0] == ratesLabel {
			for _, name := range cells[1:] {
				curves = append(curves, curve{system: name})
			}
		}
		if len(cells) != 1+len(curves) {
			continue
		}
		rate, isRate := parseCell(cells[0])
		for i := range curves {
			switch value, ok := parseCell(cells[1+i]); {
			case ok && isRate:
				curves[i].rates, curves[i].p99s = append(curves[i].rates, rate), append(curves[i].p99s, value)
			case ok && cells[0] == peakLabel:
				curves[i].peak = value
			}
		}
	}
	if !slices.ContainsFunc(curves, func(c curve) bool { return len(c.rates) > 0 }) {
		return "", nil, errors.New("the table has no figures to draw")
	}
	return strings.TrimSpace(conditions), curves, nil
}

// parseCell returns a cell's figure, if it has one that fits on a logarithmic axis.
func parseCell(cell string) (float64, bool) {
	figure, _, _ := strings.Cut(cell, "@")
	value, err := strconv.ParseFloat(figure, 64)
	return value, err == nil && value > 0 && value < 1e12
}
