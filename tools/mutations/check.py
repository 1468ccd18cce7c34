#!/usr/bin/env python3
"""Check that lirra-fleet detects builds of Lirra that break a promise.

Usage: tools/mutations/check.py [MUTATION...]

One build contains all mutations. It uses an overlay, so no source file changes.
The exit status is 0 if the unmutated runs pass and each mutation fails its metric.
"""

import concurrent.futures
import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]

# Maps each mutation to the file in scenarios/mutations and the metric that must detect it.
MUTATIONS = {
    "count_at_relay": ("endings", "overcounted_bytes"),
    "corrupt": ("endings", "integrity_error_count"),
    "duplicate": ("endings", "integrity_error_count"),
    "no_resend": ("endings", "failed_request_fraction"),
    "reset_eof_sender": ("outage", "silent_truncation_count"),
    "reset_eof_gateway": ("endings", "silent_truncation_count"),
    "origin_reset_eof": ("endings", "silent_truncation_count"),
    "no_fin": ("endings", "failed_request_fraction"),
    "no_stall_break": ("outage", "stall_s"),
    "no_eviction": ("endings", "eviction_s"),
    "drop_accepted": ("overload", "broken_flow_fraction"),
}

# Maps a package, receiver type and method to the code that is inserted at the method's start, in whichever file it is.
PROLOGUES = {
    ("transport/flows", "Flow", "Accept"): "socket = mutateSocket(socket, true)",
    ("transport/flows", "Flow", "Attach"): "socket = mutateSocket(socket, false)",
    ("transport/flows", "Flow", "GetDeliveredOffset"): 'if Mutation == "count_at_relay" { return f.send.nextOffset }',
    ("transport/flows", "Flow", "QueueResend"): 'if Mutation == "no_resend" { return }',
    ("transport/flows", "Flow", "Fail"): """
        if socket, isAttached := f.socket.(*mutatedSocket); Mutation == "reset_eof_sender" && isAttached && !socket.isOrigin {
            socket.Close()
        }""",
    ("transport/flows", "Table", "AddFlow"): """
        if Mutation == "drop_accepted" && len(t.flows) > 20 {
            t.flows[0].Fail(now, wire.ReasonConnectionReset)
        }""",
    ("transport/flows", "Flow", "reportClosed"): """
        if Mutation == "no_stall_break" && (f.reason == wire.ReasonStalled || f.reason == wire.ReasonGatewayUnreachable) {
            f.socket, f.observer = nil, nil
        }""",
    ("transport", "Session", "hasLease"): 'if Mutation == "no_eviction" { return true }',
    ("transport", "Session", "applyPathEvent"): """
        if Mutation == "no_eviction" && path.state == pathActive && event != eventConfirmed && event != eventClosed {
            s.abandonOutstanding(now, path)
            path.state = pathSuspect
            s.ResetPath(now, path)
            return
        }""",
}


def insert_prologues() -> dict[Path, str]:
    """Return the text of every source file that changes."""
    sources = {ROOT / "internal/transport/flows/mutation_helpers.go": Path(__file__).with_name("helpers.go.txt").read_text()}
    sources[ROOT / "internal/transport/mutation.go"] = 'package transport\nimport "os"\nvar Mutation = os.Getenv("MUTATION")\n'
    for (package, receiver, method), prologue in PROLOGUES.items():
        signature = re.compile(rf"^func \((\w+ )?\*?{receiver}\) {method}\(.*? \{{", re.MULTILINE)
        for path in (ROOT / "internal" / package).glob("*.go"):
            text = sources.get(path) or path.read_text()
            if match := signature.search(text):
                sources[path] = f"{text[: match.end()]}\n{prologue}\n{text[match.end() :]}"
                break
        else:
            sys.exit(f"internal/{package} has no method {receiver}.{method}; update PROLOGUES")
    return sources


def build_fleet(work_directory: Path) -> Path:
    replacements = {}
    for index, (path, text) in enumerate(insert_prologues().items()):
        replacements[str(path)] = str(work_directory / f"{index}.go")
        Path(replacements[str(path)]).write_text(text)
    overlay, executable = work_directory / "overlay.json", work_directory / "lirra-fleet"
    overlay.write_text(json.dumps({"Replace": replacements}))
    subprocess.run(["go", "build", "-overlay", overlay, "-o", executable, "./cmd/lirra-fleet"], cwd=ROOT, check=True)
    return executable


def check_run(executable: Path, mutation: str, scenario: str, expected_metric: str | None) -> bool:
    """Print and return whether expected_metric fails, or, if it is None, whether the run passes."""
    output_directory = executable.with_name(f"{mutation}-{scenario}")
    command = [executable, "simulate", ROOT / f"scenarios/mutations/{scenario}.toml", "--threads=1", "--output-dir", output_directory]
    process = subprocess.run(command, env=os.environ | {"MUTATION": mutation}, capture_output=True, text=True, check=False)
    if process.returncode not in (0, 1):
        print(f"FAIL {mutation or 'unmutated'}: exit status {process.returncode}\n{process.stdout[-500:]}{process.stderr[-1500:]}")
        return False
    criteria = json.loads((output_directory / "result.json").read_text())["criteria"]
    failed_metrics = [criterion["metric"] for criterion in criteria if not criterion["passed"] and not criterion.get("no_samples")]
    is_expected = expected_metric in failed_metrics if expected_metric else process.returncode == 0
    print(f"{'ok  ' if is_expected else 'FAIL'} {mutation or 'unmutated'} on {scenario} fails: {', '.join(failed_metrics) or 'nothing'}", flush=True)
    return is_expected


def check_mutations(names: list[str]) -> int:
    if unknown_names := set(names) - set(MUTATIONS):
        sys.exit(f"unknown mutations {sorted(unknown_names)}, expected some of: {', '.join(MUTATIONS)}")
    runs = [("", scenario, None) for scenario in sorted({MUTATIONS[name][0] for name in names})]
    runs += [(name, *MUTATIONS[name]) for name in names]
    with tempfile.TemporaryDirectory() as work_directory, concurrent.futures.ThreadPoolExecutor(os.cpu_count()) as executor:
        executable = build_fleet(Path(work_directory))
        outcomes = list(executor.map(lambda run: check_run(executable, *run), runs))
    return 0 if all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(check_mutations(sys.argv[1:] or list(MUTATIONS)))
