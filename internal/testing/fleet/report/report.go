// Package report writes a run's result.json and its self-contained report.html.
package report

import (
	"bytes"
	_ "embed" // For the page template.
	"errors"
	"fmt"
	"html/template"
	"io"
	"os"
	"path/filepath"

	"lirra.example/lirra/internal/chart"
	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/result"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

//go:embed report.html.tmpl
var pageSource string

var pageTemplate = template.Must(template.New("report").Funcs(template.FuncMap{
	"renderHead":   func() template.HTML { return template.HTML(chart.Head) },
	"renderCharts": func(charts []chart.Chart) template.HTML { return template.HTML(chart.RenderCharts(charts)) },
	"renderTable": func(table result.Table) template.HTML {
		return template.HTML(chart.RenderTable(table.Title, table.Columns, table.Rows))
	},
}).Parse(pageSource))

// WriteFiles writes result.json and report.html into outputDirectory.
func WriteFiles(outputDirectory string, s *scenario.Scenario, output *checker.Output, evaluated *result.Result) error {
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return fmt.Errorf("create output directory: %w", err)
	}
	page := struct {
		*result.Result
		Charts []chart.Chart
		Faults result.Table
	}{evaluated, buildCharts(s, output, evaluated), buildFaultTable(s)}
	return errors.Join(
		writeFile(filepath.Join(outputDirectory, "result.json"), evaluated.WriteJSON),
		writeFile(filepath.Join(outputDirectory, "report.html"), func(writer io.Writer) error { return pageTemplate.Execute(writer, page) }),
	)
}

func writeFile(path string, render func(io.Writer) error) error {
	var content bytes.Buffer
	if err := render(&content); err != nil {
		return fmt.Errorf("render %s: %w", path, err)
	}
	return os.WriteFile(path, content.Bytes(), 0o644)
}
