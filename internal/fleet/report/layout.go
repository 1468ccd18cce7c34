package report

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"lirra.example/lirra/internal/fleet/result"
)

// The plot area within the template's 600 × 300 view box.
const (
	plotLeft, plotRight = 62, 580
	plotTop, plotBottom = 10, 256
	// colorCount is the number of color classes in the template.
	colorCount = 8
)

// The styles of a chart, which are also CSS classes.
const (
	styleLines  = "lines"
	stylePoints = "points"
	styleBars   = "bars"
)

type point struct{ x, y float64 }

type series struct {
	name   string
	points []point
}

// tick is a labelled position: a value in a chart, a coordinate in a plot.
type tick struct {
	Position float64
	Label    string
}

// chart holds data in its own units. The first and last of xTicks bound the horizontal axis.
type chart struct {
	title, xLabel, yLabel string
	style                 string
	xTicks, markers       []tick
	series                []series
	shaded                [2]float64
}

// plot is a chart in SVG coordinates.
type plot struct {
	Title, XLabel, YLabel, Style string
	XTicks, YTicks, Markers      []tick
	ShadedX, ShadedWidth         float64
	Paths                        []path
}

type path struct {
	Name, Data string
	ColorIndex int
}

// computeTicks returns evenly spaced round values from 0 to at least limit.
func computeTicks(limit float64) []tick {
	limit = cmp.Or(limit, 1)
	step := math.Pow(10, math.Floor(math.Log10(limit))-1)
	for _, factor := range []float64{2, 5, 10} {
		if limit <= step*factor*9 || factor == 10 {
			step *= factor
			break
		}
	}
	var ticks []tick
	for index := range int(math.Ceil(limit/step-1e-9)) + 1 {
		ticks = append(ticks, tick{float64(index) * step, result.Number(float64(index) * step).String()})
	}
	return ticks
}

// newScale maps the range of ticks linearly to the coordinates from start to end.
func newScale(ticks []tick, start, end float64) func(float64) float64 {
	low, high := ticks[0].Position, ticks[len(ticks)-1].Position
	return func(value float64) float64 { return math.Round((start+(value-low)/(high-low)*(end-start))*10) / 10 }
}

func scaleTicks(ticks []tick, scale func(float64) float64) []tick {
	scaled := make([]tick, len(ticks))
	for index, source := range ticks {
		scaled[index] = tick{scale(source.Position), source.Label}
	}
	return scaled
}

func (c chart) buildPlot() plot {
	var highest float64
	for _, line := range c.series {
		for _, sample := range line.points {
			highest = max(highest, sample.y)
		}
	}
	yTicks := computeTicks(highest)
	scaleX, scaleY := newScale(c.xTicks, plotLeft, plotRight), newScale(yTicks, plotBottom, plotTop)
	built := plot{
		Title: c.title, XLabel: c.xLabel, YLabel: c.yLabel, Style: cmp.Or(c.style, styleLines),
		XTicks: scaleTicks(c.xTicks, scaleX), YTicks: scaleTicks(yTicks, scaleY), Markers: scaleTicks(c.markers, scaleX),
		ShadedX: scaleX(c.shaded[0]), ShadedWidth: scaleX(c.shaded[1]) - scaleX(c.shaded[0]),
	}
	// A point is a segment of length 0 with round caps, and a bar is a wide vertical segment.
	format := map[string]string{styleLines: "L%v %v", stylePoints: "M%v %vh0", styleBars: "M%v %vV" + fmt.Sprint(plotBottom)}[built.Style]
	for index, line := range c.series {
		var data strings.Builder
		for sampleIndex, sample := range line.points {
			if sampleIndex == 0 {
				fmt.Fprintf(&data, "M%v %v", scaleX(sample.x), scaleY(sample.y))
			}
			fmt.Fprintf(&data, format, scaleX(sample.x), scaleY(sample.y))
		}
		built.Paths = append(built.Paths, path{line.name, data.String(), index % colorCount})
	}
	return built
}
