package admin

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

var (
	helpEscaper  = strings.NewReplacer(`\`, `\\`, "\n", `\n`)
	labelEscaper = strings.NewReplacer(`\`, `\\`, "\n", `\n`, `"`, `\"`)
)

// Samples writes the metrics of one scrape in the Prometheus text format.
type Samples struct {
	prefix string
	output io.Writer
}

// WithPrefix returns Samples that prepend a further prefix to the metric names.
func (s Samples) WithPrefix(prefix string) Samples { return Samples{s.prefix + prefix, s.output} }

func (s Samples) addSample(name, metricType, labels string, value any, help string) {
	fmt.Fprintf(s.output, "# HELP %[1]s %[2]s\n# TYPE %[1]s %[3]s\n%[1]s%[4]s %[5]v\n", s.prefix+name, helpEscaper.Replace(help), metricType, labels, value)
}

// AddCounter adds a counter, and appends "_total" to its name.
func (s Samples) AddCounter(name string, value uint64, help string) {
	s.addSample(name+"_total", "counter", "", value, help)
}

// AddGauge adds a gauge.
func (s Samples) AddGauge(name string, value int64, help string) {
	s.addSample(name, "gauge", "", value, help)
}

// AddBoolean adds a gauge that is 1 or 0.
func (s Samples) AddBoolean(name string, isTrue bool, help string) {
	var value int64
	if isTrue {
		value = 1
	}
	s.AddGauge(name, value, help)
}

// AddHistogram adds a histogram of durations, and appends "_seconds" to its name. counts has one element more than bounds, for the longer durations.
func (s Samples) AddHistogram(name string, bounds []time.Duration, counts []uint64, sumSeconds float64, help string) {
	name = s.prefix + name + "_seconds"
	fmt.Fprintf(s.output, "# HELP %[1]s %[2]s\n# TYPE %[1]s histogram\n", name, helpEscaper.Replace(help))
	var total uint64
	for index, bound := range bounds {
		total += counts[index]
		fmt.Fprintf(s.output, "%s_bucket{le=\"%.6g\"} %d\n", name, bound.Seconds(), total)
	}
	fmt.Fprintf(s.output, "%[1]s_bucket{le=\"+Inf\"} %[2]d\n%[1]s_sum %[3]v\n%[1]s_count %[2]d\n", name, total+counts[len(bounds)], sumSeconds)
}

// AddInfo adds a gauge that is always 1 and carries labels.
func (s Samples) AddInfo(name string, labels map[string]string, help string) {
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		pairs = append(pairs, key+`="`+labelEscaper.Replace(labels[key])+`"`)
	}
	s.addSample(name, "gauge", "{"+strings.Join(pairs, ",")+"}", 1, help)
}
