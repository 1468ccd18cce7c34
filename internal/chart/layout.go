package chart

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"
)

// Horizontal coordinates are percentages of the plot area, and vertical ones are pixels, so text keeps its size at any width.
const (
	plotWidth, plotHeight = 100, 220
	// markerLabelWidth is the horizontal space that a marker's rotated label needs on a narrow screen.
	markerLabelWidth = 4
	// colorCount is the number of color classes in head.html.
	colorCount = 8
)

// plot is a chart in SVG coordinates.
type plot struct {
	Title, XLabel, YLabel, Style string
	XTicks, YTicks, Markers      []Tick
	ShadedX, ShadedWidth         float64
	Paths                        []path
}

type path struct {
	Name, Data string
	ColorIndex int
}

// ComputeTicks returns evenly spaced round values from 0 to at least limit.
func ComputeTicks(limit float64) []Tick {
	limit = cmp.Or(limit, 1)
	step := math.Pow(10, math.Floor(math.Log10(limit))-1)
	for _, factor := range []float64{2, 5, 10} {
		if limit <= step*factor*9 || factor == 10 {
			step *= factor
			break
		}
	}
	var ticks []Tick
	for index := range int(math.Ceil(limit/step-1e-9)) + 1 {
		ticks = append(ticks, Tick{float64(index) * step, strconv.FormatFloat(float64(index)*step, 'f', -1, 32)})
	}
	return ticks
}

// newScale maps the range of ticks linearly to the coordinates from start to end.
func newScale(ticks []Tick, start, end float64) func(float64) float64 {
	low, high := ticks[0].Position, ticks[len(ticks)-1].Position
	return func(value float64) float64 { return math.Round((start+(value-low)/(high-low)*(end-start))*100) / 100 }
}

func scaleTicks(ticks []Tick, scale func(float64) float64) []Tick {
	scaled := make([]Tick, len(ticks))
	for index, source := range ticks {
		scaled[index] = Tick{scale(source.Position), source.Label}
	}
	return scaled
}

func (c Chart) buildPlot() plot {
	var highest float64
	for _, line := range c.Series {
		for _, sample := range line.Points {
			highest = max(highest, sample.Y)
		}
	}
	yTicks := ComputeTicks(highest)
	scaleX, scaleY := newScale(c.XTicks, 0, plotWidth), newScale(yTicks, plotHeight, 0)
	built := plot{
		Title: c.Title, XLabel: c.XLabel, YLabel: c.YLabel, Style: cmp.Or(c.Style, StyleLines),
		XTicks: scaleTicks(c.XTicks, scaleX), YTicks: scaleTicks(yTicks, scaleY), Markers: scaleTicks(c.Markers, scaleX),
		ShadedX: scaleX(c.Shaded[0]), ShadedWidth: scaleX(c.Shaded[1]) - scaleX(c.Shaded[0]),
	}
	// A point is a segment of length 0 with round caps, and a bar is a wide vertical segment.
	format := map[string]string{StyleLines: "L%v %v", StylePoints: "M%v %vh0", StyleBars: "M%v %vV" + fmt.Sprint(plotHeight)}[built.Style]
	for index, line := range c.Series {
		var data strings.Builder
		for sampleIndex, sample := range line.Points {
			if sampleIndex == 0 || sample.FollowsGap {
				fmt.Fprintf(&data, "M%v %v", scaleX(sample.X), scaleY(sample.Y))
			}
			fmt.Fprintf(&data, format, scaleX(sample.X), scaleY(sample.Y))
		}
		built.Paths = append(built.Paths, path{line.Name, data.String(), index % colorCount})
	}
	return built
}
