package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"strings"
)

//go:embed page.html
var pageText string

var page = template.Must(template.New("page").Parse(pageText))

// The plots share one time axis. Sizes are in SVG units.
const (
	plotLeft, plotRight = 80.0, 980.0
	plotHeight          = 110.0
	laneHeight          = 18.0
)

type (
	// mark is a label at a place on an axis.
	mark struct {
		At    float64
		Label string
	}
	// span is a stretch of the time axis.
	span struct {
		X, Width float64
		Title    string
	}
	lane struct {
		Y     float64
		Name  string
		Spans []span
	}
	plot struct {
		Title, Path string
		Grid        []mark
		Seconds     []span
	}
)

// WriteHTML writes one page that needs no other file, with plots of the timeline against the faults.
func (r *Report) WriteHTML(w io.Writer) error {
	var ticks []mark
	for t, step := 0.0, max(1, roundUp(float64(len(r.Timeline))/12)); t <= float64(len(r.Timeline)); t += step {
		ticks = append(ticks, mark{r.x(t), number(t) + " s"})
	}
	lanes := r.lanes()
	return page.Execute(w, map[string]any{
		"Report": r, "Summary": r.summary(), "Ticks": ticks, "Lanes": lanes, "LanesHeight": float64(len(lanes)) * laneHeight,
		"Left": plotLeft, "Right": plotRight, "Height": plotHeight,
		"Plots": []plot{
			r.plot("Events confirmed in each second", false, func(s Second) float64 { return float64(s.Confirmed) }),
			r.plot("Wait of the slowest 1%, in ms (log scale)", true, func(s Second) float64 { return s.P99Ms }),
			r.plot("Shards held", false, func(s Second) float64 { return float64(s.Held) }),
			r.plot("Grants", false, func(s Second) float64 { return float64(s.Grants) }),
			r.plot("Leader's id", false, func(s Second) float64 { return float64(s.Leader) }),
			r.plot("Memory of the largest node, in MiB", false, func(s Second) float64 { return s.RSSMiB }),
			r.plot("Sealed and not archived on one node, in MiB", false, func(s Second) float64 { return s.Upkeep.BacklogMiB() }),
		},
	})
}

func (r *Report) x(seconds float64) float64 {
	part := min(max(seconds/float64(max(len(r.Timeline), 1)), 0), 1)
	return math.Round(10*(plotLeft+part*(plotRight-plotLeft))) / 10
}

// lanes gives the faults of each name a row.
func (r *Report) lanes() (lanes []*lane) {
	byName := map[string]*lane{}
	for _, f := range r.Faults {
		l := byName[f.Name()]
		if l == nil {
			l = &lane{Y: float64(len(lanes)) * laneHeight, Name: f.Name()}
			byName[l.Name], lanes = l, append(lanes, l)
		}
		title := fmt.Sprintf("%s, %.1f to %.1f s: %.200s", l.Name, f.StartS, f.EndS, strings.Join(f.Hit, ", "))
		l.Spans = append(l.Spans, span{r.x(f.StartS), max(r.x(f.EndS)-r.x(f.StartS), 2), title})
	}
	return lanes
}

// plot draws one step for each second.
func (r *Report) plot(title string, logarithmic bool, value func(Second) float64) plot {
	most := 1.0
	for _, s := range r.Timeline {
		most = max(most, value(s))
	}
	step := max(1, roundUp(most/4))
	levels, scale := []float64{0}, func(v float64) float64 { return v }
	if logarithmic {
		levels, scale = []float64{0.1}, func(v float64) float64 { return math.Log10(max(v, 0.1)) + 1 }
	}
	for top := levels[0]; top < most; levels = append(levels, top) {
		if logarithmic {
			top *= 10
		} else {
			top += step
		}
	}
	y := func(v float64) float64 {
		return math.Round(10*plotHeight*(1-scale(v)/scale(levels[len(levels)-1]))) / 10
	}

	p := plot{Title: title}
	for _, level := range levels {
		p.Grid = append(p.Grid, mark{y(level), number(level)})
	}
	var path strings.Builder
	for i, s := range r.Timeline {
		from, to := r.x(float64(i)), r.x(float64(i+1))
		fmt.Fprintf(&path, "L%g %gH%g", from, y(value(s)), to)
		p.Seconds = append(p.Seconds, span{from, to - from, fmt.Sprintf("second %d: %s", i, number(value(s)))})
	}
	p.Path = strings.Replace(path.String(), "L", "M", 1)
	return p
}

// roundUp returns the least of 1, 2 and 5 times a power of ten that is at least v.
func roundUp(v float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(max(v, 1))))
	for _, times := range []float64{1, 2, 5} {
		if times*unit >= v {
			return times * unit
		}
	}
	return 10 * unit
}
