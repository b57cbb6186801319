package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"html"
	"os"
	"slices"
	"strconv"
)

// The chart's measures, in pixels.
const (
	chartWidth           = 960
	namesWidth           = 110
	panelWidth, barWidth = 285, 170 // a bar leaves room for its label
	rowsTop, rowHeight   = 104, 36
)

var panels = []struct {
	title, better string
	figure        func(trial) float64
}{
	{"Events a second at a p99 of 10 ms", "More is better", func(t trial) float64 { return float64(t.Best.Rate) }},
	{"The servers' CPU for an event, µs", "At that rate. Less is better", func(t trial) float64 { return t.Best.ServerCPU }},
	{"Longest wait as the leader dies, ms", "At one rate for all. Less is better", func(t trial) float64 { return t.Kill.Longest }},
}

type chart struct {
	File []byte `arg:"" type:"filecontent" help:"The lines of one or more runs. - is standard input."`
}

func (c *chart) Run() error {
	svg, err := drawChart(c.File)
	if err == nil {
		_, err = os.Stdout.Write(svg)
	}
	return err
}

// drawChart gives each system a bar for its median run, and a dot for every run.
func drawChart(lines []byte) ([]byte, error) {
	var trials []trial
	for decoder := json.NewDecoder(bytes.NewReader(lines)); decoder.More(); {
		var t trial
		if err := decoder.Decode(&t); err != nil {
			return nil, err
		}
		trials = append(trials, t)
	}
	shown := slices.DeleteFunc(slices.Clone(systems), func(sys system) bool {
		return !slices.ContainsFunc(trials, func(t trial) bool { return t.System == sys.name })
	})
	if len(shown) == 0 || slices.ContainsFunc(trials, func(t trial) bool { return t.Conns != trials[0].Conns }) {
		return nil, errors.New("the chart needs one or more trials, all with the same number of connections")
	}
	var svg canvas
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="system-ui, sans-serif" font-size="13" fill="#333">
<rect width="100%%" height="100%%" fill="#fff"/>
`, chartWidth, rowsTop+len(shown)*rowHeight+32)
	svg.text(16, 30, `font-size="18" font-weight="600"`, fmt.Sprintf("Fenced appends from %d connections, synced on a majority of three servers", trials[0].Conns))
	svg.text(16, float64(rowsTop+len(shown)*rowHeight+18), faint, "A bar is the median, a dot is one run, and the label is their range.")
	for row, sys := range shown {
		svg.text(16, float64(rowsTop+row*rowHeight+18), "", sys.title)
	}
	for i, panel := range panels {
		left, most := float64(namesWidth+i*panelWidth), 1.0
		svg.text(left, 70, `font-weight="600"`, panel.title)
		svg.text(left, 88, faint, panel.better)
		figures := map[string][]float64{}
		for _, t := range trials {
			if v := panel.figure(t); v > 0 {
				figures[t.System], most = append(figures[t.System], v), max(most, v)
			}
		}
		for row, sys := range shown {
			svg.bar(left, float64(rowsTop+row*rowHeight), barWidth/most, figures[sys.name], sys.name == systems[0].name)
		}
	}
	svg.WriteString("</svg>\n")
	return svg.Bytes(), nil
}

const faint = `font-size="12" fill="#666"`

type canvas struct{ bytes.Buffer }

func (c *canvas) text(x, y float64, style, text string) {
	fmt.Fprintf(c, `<text x="%.1f" y="%.1f" %s>%s</text>`+"\n", x, y, style, html.EscapeString(text))
}

func (c *canvas) bar(left, top, scale float64, figures []float64, ours bool) {
	if len(figures) == 0 {
		c.text(left, top+18, faint, "none")
		return
	}
	slices.Sort(figures)
	least, median, most := figures[0], (figures[(len(figures)-1)/2]+figures[len(figures)/2])/2, figures[len(figures)-1]
	color := "#b4b4b4"
	if ours {
		color = "#56b4e9"
	}
	fmt.Fprintf(c, `<rect x="%.1f" y="%.1f" width="%.1f" height="26" fill="%s"/>`+"\n", left, top, median*scale, color)
	for i, v := range figures {
		fmt.Fprintf(c, `<circle cx="%.1f" cy="%.1f" r="2"/>`+"\n", left+v*scale, top+26*float64(i+1)/float64(len(figures)+1))
	}
	label := short(least)
	if short(most) != label {
		label += " to " + short(most)
	}
	c.text(left+most*scale+8, top+18, "", label)
}

// short writes a number to three digits, as in 1230 or 231k.
func short(v float64) string {
	if v, _ = strconv.ParseFloat(fmt.Sprintf("%.3g", v), 64); v >= 1e4 {
		return fmt.Sprint(v/1e3, "k")
	}
	return fmt.Sprint(v)
}
