package chart

import (
	"cmp"
	_ "embed" // For Head.
	"fmt"
	"html"
	"slices"
	"strings"
)

// Head holds the meta elements and the style sheet for the head of a page.
//
//go:embed head.html
var Head string

type markup struct{ strings.Builder }

// writeEscaped is like fmt.Fprintf, and escapes all string arguments.
func (m *markup) writeEscaped(format string, arguments ...any) {
	for index, argument := range arguments {
		if text, isString := argument.(string); isString {
			arguments[index] = html.EscapeString(text)
		}
	}
	fmt.Fprintf(m, format, arguments...)
}

// RenderTable returns the HTML of a table. It colors the cells "passed", "failed" and "missed".
func RenderTable(title string, columns []string, rows [][]string) string {
	var m markup
	m.writeEscaped(`<h2>%s</h2><div class="table"><table><thead><tr>`, title)
	for _, column := range columns {
		m.writeEscaped(`<th scope="col">%s</th>`, column)
	}
	m.WriteString("</tr></thead><tbody>\n")
	for _, row := range rows {
		m.WriteString("<tr>")
		for _, cell := range row {
			if slices.Contains([]string{"passed", "failed", "missed"}, cell) {
				m.writeEscaped(`<td class="%s">%[1]s</td>`, cell)
			} else {
				m.writeEscaped("<td>%s</td>", cell)
			}
		}
		m.WriteString("</tr>\n")
	}
	return m.String() + "</tbody></table></div>\n"
}

// RenderCharts returns the HTML of a grid of charts.
func RenderCharts(charts []Chart) string {
	var m markup
	for _, source := range charts {
		m.writePlot(source.buildPlot())
	}
	return `<div class="plots">` + m.String() + "</div>\n"
}

func (m *markup) writePlot(p plot) {
	m.writeEscaped(`<figure><figcaption>%s</figcaption><div class="legend">`, p.Title)
	for _, line := range p.Paths {
		m.writeEscaped(`<span><span class="color%d">■</span>&nbsp;%s</span> `, line.ColorIndex, line.Name)
	}
	m.writeEscaped(`</div><svg height="%d" role="img" aria-label="%s" class="%s">`, plotHeight, p.Title, p.Style)
	m.writeEscaped(`<rect x="%v%%" width="%v%%" height="100%%" fill="var(--shade)"/>`, p.ShadedX, p.ShadedWidth)
	for _, tick := range p.YTicks {
		m.writeEscaped(`<line x2="100%%" y1="%v" y2="%[1]v"/><text x="-6" y="%[1]v" dy="4" text-anchor="end">%s</text>`, tick.Position, tick.Label)
	}
	for _, tick := range p.XTicks {
		m.writeEscaped(`<line x1="%v%%" x2="%[1]v%%" y2="102%%"/><text x="%[1]v%%" y="100%%" dy="18" text-anchor="middle">%s</text>`, tick.Position, tick.Label)
	}
	m.writeEscaped(`<text x="50%%" y="100%%" dy="38" text-anchor="middle">%s</text>`, p.XLabel)
	m.writeEscaped(`<text transform="translate(-56 %d) rotate(-90)" text-anchor="middle">%s</text>`, plotHeight/2, p.YLabel)
	m.writeEscaped(`<svg viewBox="0 0 %d %d" preserveAspectRatio="none">`, plotWidth, plotHeight)
	for _, line := range p.Paths {
		m.writeEscaped(`<path class="color%d" d="%s"><title>%s</title></path>`, line.ColorIndex, line.Data, line.Name)
	}
	m.WriteString("</svg>")
	m.writeMarkers(p.Markers)
	m.WriteString("</svg></figure>\n")
}

// writeMarkers moves each label to the right of the previous one.
func (m *markup) writeMarkers(markers []Tick) {
	slices.SortStableFunc(markers, func(a, b Tick) int { return cmp.Compare(a.Position, b.Position) })
	labelPosition := float64(-markerLabelWidth)
	for _, marker := range markers {
		labelPosition = max(marker.Position, labelPosition+markerLabelWidth)
		m.writeEscaped(`<g class="event"><line x1="%v%%" x2="%[1]v%%" y2="100%%"/><svg x="%v%%"><text transform="rotate(90)" x="2" y="-4">%s</text></svg></g>`,
			marker.Position, labelPosition, marker.Label)
	}
}
