package main

import (
	"cmp"
	"io"
	"maps"
	"slices"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
)

const (
	width, height = 18 * vg.Centimeter, 10 * vg.Centimeter
	// Waits are drawn between these, in milliseconds. An infinite one is at the top.
	floor, ceiling = 0.01, 10_000
)

func plotLoad(w io.Writer, runs []run) error {
	p := newPlot(runs[0].name, "operations a second offered", "p99 wait, ms")
	p.X.Scale, p.X.Tick.Marker = plot.LogScale{}, plot.TickerFunc(decades)
	bySystem := map[string]map[float64][]millis{}
	for _, r := range runs {
		if bySystem[r.System] == nil {
			bySystem[r.System] = map[float64][]millis{}
		}
		for _, s := range r.Steps {
			rate := cmp.Or(s.Offered, s.Rate, 1)
			bySystem[r.System][rate] = append(bySystem[r.System][rate], s.All.P99)
		}
	}
	var lines []any
	for _, system := range slices.Sorted(maps.Keys(bySystem)) {
		lines = append(lines, system, medians(bySystem[system]))
	}
	if err := plotutil.AddLinePoints(p, lines...); err != nil {
		return err
	}
	p.X.Min, p.X.Max = p.X.Min/2, p.X.Max*2
	return draw(w, p)
}

func medians(byRate map[float64][]millis) (points plotter.XYs) {
	for _, rate := range slices.Sorted(maps.Keys(byRate)) {
		waits := slices.Sorted(slices.Values(byRate[rate]))
		points = append(points, point(rate, waits[len(waits)/2]))
	}
	return points
}

func plotFailover(w io.Writer, runs []run) error {
	p, s := newPlot(runs[0].name, "second in which the operation was due", "wait, ms"), runs[0].Steps[0]
	var p50, p99, longest plotter.XYs
	for second, waits := range s.Series {
		x := float64(second)
		p50, p99, longest = append(p50, point(x, waits.P50)), append(p99, point(x, waits.P99)), append(longest, point(x, waits.Max))
	}
	if err := plotutil.AddLinePoints(p, "longest", longest, "p99", p99, "p50", p50); err != nil {
		return err
	}
	low, high := p.Y.Min, p.Y.Max*2
	for _, e := range s.Events {
		if err := mark(p, e, low, high); err != nil {
			return err
		}
	}
	return draw(w, p)
}

func mark(p *plot.Plot, e event, low, high float64) error {
	line, err := plotter.NewLine(plotter.XYs{{X: e.At, Y: low}, {X: e.At, Y: high}})
	if err != nil {
		return err
	}
	line.Dashes = plotutil.Dashes(2)
	label, err := plotter.NewLabels(plotter.XYLabels{XYs: plotter.XYs{{X: e.At, Y: high}}, Labels: []string{e.Node + " " + e.What}})
	if err == nil {
		p.Add(line, label)
	}
	return err
}

func point(x float64, wait millis) plotter.XY {
	return plotter.XY{X: x, Y: min(max(float64(wait), floor), ceiling)}
}

func newPlot(title, x, y string) *plot.Plot {
	plot.DefaultFont.Variant, plotter.DefaultFont.Variant = "Sans", "Sans"
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Y.Label.Text = title, x, y
	p.Y.Scale, p.Y.Tick.Marker = plot.LogScale{}, plot.TickerFunc(decades)
	p.Legend.Top = true
	p.Add(plotter.NewGrid())
	return p
}

// decades labels a logarithmic axis with plain numbers.
func decades(low, high float64) []plot.Tick {
	ticks := plot.LogTicks{}.Ticks(low, high)
	for i, tick := range ticks {
		if tick.Label != "" {
			ticks[i].Label = strconv.FormatFloat(tick.Value, 'f', -1, 32)
		}
	}
	return ticks
}

func draw(w io.Writer, p *plot.Plot) error {
	// The room above is for the legend.
	p.Y.Min, p.Y.Max = p.Y.Min/2, p.Y.Max*5
	svg, err := p.WriterTo(width, height, "svg")
	if err == nil {
		_, err = svg.WriteTo(w)
	}
	return err
}
