package main

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"strconv"
)

// The chart's size and the edges of its plot, in pixels.
const (
	chartWidth, chartHeight = 820, 500
	plotLeft, plotRight     = 70, 790
	plotTop, plotBottom     = 100, 440
)

// colors can be told apart with any kind of color blindness.
var colors = [...]string{"#0072b2", "#d55e00", "#009e73"}

// axis maps the powers of ten from low to high onto the pixels from start to end.
type axis struct{ low, high, start, end float64 }

func newAxis(start, end float64) axis { return axis{math.Inf(1), math.Inf(-1), start, end} }

func (a *axis) include(values ...float64) {
	for _, v := range values {
		if v > 0 {
			a.low = min(a.low, math.Floor(math.Log10(v)))
			a.high = max(a.high, math.Ceil(math.Log10(v)), a.low+1)
		}
	}
}

func (a *axis) at(v float64) float64 {
	return a.start + (math.Log10(v)-a.low)/(a.high-a.low)*(a.end-a.start)
}

// short writes a number to three digits, as in 231k.
func short(v float64) string {
	v, _ = strconv.ParseFloat(fmt.Sprintf("%.3g", v), 64)
	switch {
	case v >= 1e6:
		return fmt.Sprint(v/1e6, "M")
	case v >= 1e3:
		return fmt.Sprint(v/1e3, "k")
	}
	return fmt.Sprint(v)
}

type canvas struct{ bytes.Buffer }

func (c *canvas) line(x1, y1, x2, y2 float64, style string) {
	fmt.Fprintf(c, `<line x1="%.1f" y1="%.1f" x2="%.1f" y2="%.1f" %s/>`+"\n", x1, y1, x2, y2, style)
}

func (c *canvas) text(x, y float64, style, text string) {
	fmt.Fprintf(c, `<text x="%.1f" y="%.1f" %s>%s</text>`+"\n", x, y, style, html.EscapeString(text))
}

// drawChart draws a printed table as SVG, so that a table copied from a terminal is enough.
func drawChart(table string) ([]byte, error) {
	conditions, curves, err := parseTable(table)
	if err != nil {
		return nil, err
	}
	x, y := newAxis(plotLeft, plotRight), newAxis(plotBottom, plotTop)
	y.include(targetP99)
	for _, c := range curves {
		x.include(c.rates...)
		x.include(c.peak)
		y.include(c.p99s...)
	}
	var svg canvas
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="system-ui, sans-serif" font-size="13" fill="#333">
<rect width="100%%" height="100%%" fill="#fff"/>
`, chartWidth, chartHeight)
	svg.text(plotLeft, 30, `font-size="18" font-weight="600"`, "Wait for a fenced append, synced on three servers")
	svg.text(plotLeft, 50, `font-size="12" fill="#666"`, conditions)
	svg.grid(x, y)
	for i, c := range curves {
		svg.curve(x, y, c, colors[i%len(colors)], float64(plotLeft+i*(plotRight-plotLeft)/len(curves)))
	}
	svg.WriteString("</svg>\n")
	return svg.Bytes(), nil
}

func (c *canvas) grid(x, y axis) {
	const faint, middle = `stroke="#e3e3e3"`, `text-anchor="middle"`
	for power := x.low; power <= x.high; power++ {
		rate := math.Pow(10, power)
		c.line(x.at(rate), plotTop, x.at(rate), plotBottom, faint)
		c.text(x.at(rate), plotBottom+20, middle, short(rate))
	}
	for power := y.low; power <= y.high; power++ {
		wait := math.Pow(10, power)
		c.line(plotLeft, y.at(wait), plotRight, y.at(wait), faint)
		c.text(plotLeft-8, y.at(wait)+4, `text-anchor="end"`, fmt.Sprint(wait))
	}
	c.line(plotLeft, y.at(targetP99), plotRight, y.at(targetP99), `stroke="#999"`)
	c.text((plotLeft+plotRight)/2, plotBottom+44, middle, "Offered load, events a second (dashed: closed-loop peak)")
	c.text(-(plotTop+plotBottom)/2, 22, middle+` transform="rotate(-90)"`, "p99 from the due time, ms")
}

func (c *canvas) curve(x, y axis, data curve, color string, legendAt float64) {
	solid := fmt.Sprintf(`stroke="%s" stroke-width="2.5"`, color)
	for i, rate := range data.rates {
		px, py := x.at(rate), y.at(data.p99s[i])
		if i > 0 {
			c.line(x.at(data.rates[i-1]), y.at(data.p99s[i-1]), px, py, solid)
		}
		fmt.Fprintf(c, `<circle cx="%.1f" cy="%.1f" r="4" fill="%s"/>`+"\n", px, py, color)
	}
	label := data.system
	if data.peak > 0 {
		c.line(x.at(data.peak), plotTop, x.at(data.peak), plotBottom, fmt.Sprintf(`stroke="%s" stroke-dasharray="4 4"`, color))
		label += ", peak " + short(data.peak) + "/s"
	}
	c.line(legendAt, 76, legendAt+22, 76, solid)
	c.text(legendAt+28, 81, `font-size="14"`, label)
}
