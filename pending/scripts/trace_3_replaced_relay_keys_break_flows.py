#!/usr/bin/env python3
"""20 public relays with a fixed port restart one at a time with an empty disk, and so with a new key.

10 s after the last, the 40 relays behind NATs exit. The public ones all work. --control keeps the disks.
"""
from harness import FOREVER, RELAY_LINK, Plan, run_plan, run_script


def judge_flows(is_control, directory):
    plan = Plan(75, 10, SampleInterval=2)
    plan.add_network(3, 1, 0)
    public_relays = plan.add_hosts("relay", 20, RELAY_LINK, ["--rate", "2Mbit", "--listen", "[::]:7000"])
    filtered_relays = plan.add_hosts("relay", 40, {**RELAY_LINK, "nat_s": 30}, ["--rate", "2Mbit"])
    for index, user in enumerate(plan.add_hosts("user", 20, {"rtt_ms": 50, "down": 10, "up": 3, "nat_s": 30})):
        plan.add_echo(user, index * 0.05, 60)
        plan.add_probes(user, 33 + index * 0.1, 75, 3)
    for index, relay in enumerate(public_relays):
        plan.add_fault(2 + index, "terminate", relay, 0.5, "keep" if is_control else "empty")
    plan.add_fault(32, "terminate", "|".join(filtered_relays), FOREVER)
    flows = run_plan(plan, directory)["Flows"]
    reset_count = sum(bool(flow["Client"]["ErrorTime"]) for flow in flows if flow["Kind"] == "echo")
    refusal_times = [flow["Start"] - 32 for flow in flows if flow["Refusal"]]
    return reset_count > 0, f"{reset_count} of 20 flows were reset; {len(refusal_times)} opens were refused, the last {max(refusal_times, default=0):.0f} s after the exits"


run_script(judge_flows)
