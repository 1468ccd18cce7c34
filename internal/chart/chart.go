// Package chart renders SVG charts and tables for self-contained HTML pages. It avoids
// html/template, whose reflection keeps unused methods in the program that relays run.
package chart

// The styles of a Chart, which are also CSS classes.
const (
	StyleLines  = "lines"
	StylePoints = "points"
	StyleBars   = "bars"
)

// Point is one sample. Y must be finite and not negative.
type Point struct {
	X, Y float64
	// FollowsGap omits the line from the previous point.
	FollowsGap bool
}

// Series is a named set of points with one color.
type Series struct {
	Name   string
	Points []Point
}

// Tick is a labelled position: a value in a Chart, a coordinate in a plot.
type Tick struct {
	Position float64
	Label    string
}

// Chart holds data in its own units.
type Chart struct {
	Title, XLabel, YLabel string
	// Style defaults to StyleLines.
	Style string
	// The first and last of XTicks bound the horizontal axis.
	XTicks, Markers []Tick
	Series          []Series
	// Shaded is a highlighted range of X values.
	Shaded [2]float64
}
