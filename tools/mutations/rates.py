#!/usr/bin/env python3
"""Check that the tests by failure rate ignore neutral changes and detect regressions.

Usage: tools/mutations/rates.py neutral [--wide] [DRAW_COUNT...]
       tools/mutations/rates.py planted [MUTATION...]

neutral: each session discards DRAW_COUNT random numbers (default: 1 to 10), which moves every trace and changes no rule.
         go test must pass, and with --wide also the CI stage "rates".
planted: a mutation of check.py is active in 5% of the seeds. The CI stage "rates" must fail for the cases that test its promise.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import check

SYSTEM_TESTS = "./internal/testing/systemtest"

# Maps a mutation of check.py to cases that it fails whenever it is active. None of them violates safety, which one seed would decide.
PLANTED_MUTATIONS = {
    "no_resend": "^TestLossAtTheGatewayBreaksNoFlow$",
    "no_fin": "^TestHalfClose",
    "no_eviction": "^TestBlackhole",
}

# The draw precedes the network's start. Each child process of a sweep runs one seed at a time, so it may set global variables.
PLANTING_PROLOGUE = "if kind == roleGateway { plantMutation(n.random.IntN(20) == 0) }"
PLANTING_SOURCE = """package systemtest

import (
	"os"

	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/transport/flows"
)

func plantMutation(isActive bool) {
	if flows.Mutation = ""; isActive {
		flows.Mutation = os.Getenv("MUTATION")
	}
	transport.Mutation = flows.Mutation
}
"""
DRAWING_SOURCE = 'package transport\nimport ("os"; "strconv")\nvar extraDrawCount, _ = strconv.Atoi(os.Getenv("EXTRA_DRAWS"))\n'


def run_with_overlay(sources: dict[Path, str], command: list[str], variables: dict[str, str]) -> subprocess.CompletedProcess:
    with tempfile.TemporaryDirectory() as work_directory:
        replacements = {str(path): f"{work_directory}/{index}.go" for index, path in enumerate(sources)}
        for path, text in sources.items():
            Path(replacements[str(path)]).write_text(text)
        overlay = Path(work_directory, "overlay.json")
        overlay.write_text(json.dumps({"Replace": replacements}))
        environment = os.environ | variables | {"GOFLAGS": f"-overlay={overlay}"}
        return subprocess.run(command, cwd=check.ROOT, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)


def report_result(label: str, is_expected: bool, process: subprocess.CompletedProcess) -> bool:
    print(f"{'ok  ' if is_expected else 'FAIL'} {label}\n{process.stdout[-8000:]}", flush=True)
    return is_expected


def check_neutral_changes(draw_counts: list[str], is_wide: bool) -> list[bool]:
    check.PROLOGUES["transport", "Session", "initialize"] = "for range extraDrawCount { config.Random.Uint64() }"
    sources = check.insert_prologues() | {check.ROOT / "internal/transport/extra_draws.go": DRAWING_SOURCE}
    commands = [["go", "test", "-count=1", "-vet=off", "-timeout=1h", SYSTEM_TESTS, "./internal/testing/fleet/virtual"]] + [[".ci/run", "rates"]] * is_wide
    results = []
    for draw_count in draw_counts or map(str, range(1, 11)):
        for command in commands:
            process = run_with_overlay(sources, command, {"EXTRA_DRAWS": str(int(draw_count))})
            results.append(report_result(f"{draw_count} extra draws: {' '.join(command[:2])}", process.returncode == 0, process))
    return results


def check_planted_regressions(names: list[str]) -> list[bool]:
    if unknown_names := set(names) - set(PLANTED_MUTATIONS):
        sys.exit(f"unknown mutations {sorted(unknown_names)}, expected some of: {', '.join(PLANTED_MUTATIONS)}")
    check.PROLOGUES["testing/systemtest", "network", "placeNodes"] = PLANTING_PROLOGUE
    sources = check.insert_prologues() | {check.ROOT / SYSTEM_TESTS / "planting_test.go": PLANTING_SOURCE}
    results = []
    for name in names or PLANTED_MUTATIONS:
        process = run_with_overlay(sources, [".ci/run", "rates"], {"MUTATION": name, "SWEEP_PATTERN": PLANTED_MUTATIONS[name]})
        results.append(report_result(f"{name} in 5% of the seeds", process.returncode != 0 and "the failure rate has risen" in process.stdout, process))
    return results


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("mode", choices=["neutral", "planted"])
    parser.add_argument("--wide", action="store_true")
    parser.add_argument("names", nargs="*")
    arguments = parser.parse_intermixed_args()
    outcomes = check_neutral_changes(arguments.names, arguments.wide) if arguments.mode == "neutral" else check_planted_regressions(arguments.names)
    sys.exit(0 if all(outcomes) else 1)
