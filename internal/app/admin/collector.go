package admin

import "github.com/prometheus/client_golang/prometheus"

// Samples receives the metrics of one scrape.
type Samples struct {
	prefix string
	output chan<- prometheus.Metric
}

// NewCollector returns a collector that calls collect once per scrape, so that
// all values come from one snapshot. It prepends prefix to the metric names.
func NewCollector(prefix string, collect func(Samples)) prometheus.Collector {
	return prometheus.CollectorFunc(func(output chan<- prometheus.Metric) { collect(Samples{prefix, output}) })
}

// AddCounter adds a counter, and appends "_total" to its name.
func (s Samples) AddCounter(name string, value uint64, help string) {
	s.output <- prometheus.MustNewConstMetric(prometheus.NewDesc(s.prefix+name+"_total", help, nil, nil), prometheus.CounterValue, float64(value))
}

// AddGauge adds a gauge.
func (s Samples) AddGauge(name string, value int64, help string) {
	s.output <- prometheus.MustNewConstMetric(prometheus.NewDesc(s.prefix+name, help, nil, nil), prometheus.GaugeValue, float64(value))
}

// AddBoolean adds a gauge that is 1 or 0.
func (s Samples) AddBoolean(name string, isTrue bool, help string) {
	var value int64
	if isTrue {
		value = 1
	}
	s.AddGauge(name, value, help)
}
