#!/usr/bin/env python3
"""Print the main metrics, failed criteria and first incidents of lirra-fleet runs."""

import argparse
import json
import sys
from pathlib import Path

# Maps each printed label to its key in the summary object of result.json.
METRIC_KEYS = {
    "p50": "probe_p50_s",
    "p99": "probe_p99_s",
    "ideal": "ideal_probe_p99_s",
    "offered": "offered_mbit_s",
    "goodput": "goodput_mbit_s",
    "flows": "open_flow_count",
    "wire": "relay_bytes_per_goodput_byte",
    "failed": "failed_request_fraction",
    "broken": "broken_flow_count",
    "stall": "stall_max_s",
    "eviction": "eviction_max_s",
    "swallowed": "swallowed_byte_fraction",
    "lookups": "directory_requests_per_user_s",
    "gbit/core": "operator_gbit_s_per_core",
    "rss": "operator_rss_bytes",
    "load_lag": "generator_lag_p99_s",
    "link_lag": "link_lag_p99_s",
    "cpu": "host_cpu_fraction_max",
}

# Maps a traffic class to the one metric that is printed for it.
TRAFFIC_CLASS_KEYS = {
    "stream": "late_fraction",
    "bulk_download": "request_goodput_mbit_s",
    "bulk_upload": "request_goodput_mbit_s",
}


def format_number(value):
    """Format value with four significant digits. None encodes infinity."""
    if value is None:
        return "inf"
    return f"{value:.0f}" if value >= 1000 else f"{value:.4g}"


def print_result(name, result, incident_count):
    """Print one run, with at most incident_count incidents if a promise failed."""
    summary = result["summary"]
    values = {label: summary.get(key) for label, key in METRIC_KEYS.items()}
    for traffic_class in summary["traffic_classes"]:
        if key := TRAFFIC_CLASS_KEYS.get(traffic_class["name"]):
            values[traffic_class["name"]] = traffic_class[key]
    fields = (f"{label}={format_number(value)}" for label, value in values.items())
    print(f"{name}: valid={result['valid']}", *fields)

    for reason in result.get("invalid_reasons", []):
        print(" INVALID", reason)
    failures = [criterion for criterion in result["criteria"] if not criterion["passed"]]
    for criterion in failures:
        description = "{basis} {metric} {scope} {statistic} {window_s} {operator}{limit}".format(**criterion)
        print(f" FAIL {description}: {format_number(criterion['value'])}")
    if any(criterion["basis"] == "promise" for criterion in failures):
        for incident in result.get("incidents", [])[:incident_count]:
            print(" INCIDENT", incident)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directories", nargs="+", type=Path, help="the --output-dir of each run")
    parser.add_argument("--incident-count", type=int, default=5, help="incidents to print per run")
    arguments = parser.parse_args()

    exit_status = 0
    for output_directory in arguments.output_directories:
        result_path = output_directory / "result.json"
        try:
            result = json.loads(result_path.read_text())
        except (OSError, ValueError) as error:
            print(f"cannot read {result_path}: {error}", file=sys.stderr)
            exit_status = 1
            continue
        print_result(output_directory.name, result, arguments.incident_count)
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
