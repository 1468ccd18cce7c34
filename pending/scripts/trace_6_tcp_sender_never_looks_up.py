#!/usr/bin/env python3
"""Users on the TCP fallback. All 20 relays have a fixed port and restart once, within 0.5 s, with an empty disk.

The bug shows if opens are still refused 30 s later. --control keeps the disks.
"""
from harness import RELAY_LINK, Plan, run_plan, run_script


def judge_opens(is_control, directory):
    plan = Plan(110, 10, SampleInterval=2)
    plan.add_network(3, 1, 0)
    plan.add_hosts("relay", 20, RELAY_LINK, ["--rate", "2Mbit", "--listen", "[::]:443"])
    for index in range(30):
        user = plan.add_hosts("user", 1, {"rtt_ms": 250, "down": 10, "up": 3, "block_udp": True})[0]
        plan.add_probes(user, index * 0.1, 110, 3)
    plan.add_fault(5, "kill", "relay.*", 0.5, "keep" if is_control else "empty")
    last_refusals = {flow["User"]: round(flow["Start"] - 5) for flow in run_plan(plan, directory)["Flows"] if flow["Refusal"]}
    return max(last_refusals.values(), default=0) > 30, f"seconds from the restart to each user's last refused open (the run ends at 105): {last_refusals}"


run_script(judge_opens)
