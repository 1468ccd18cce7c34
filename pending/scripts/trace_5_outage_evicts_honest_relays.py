#!/usr/bin/env python3
"""Idle users lose their link for 35 s. 20 of 24 relays are behind NATs whose mappings last 30 s.

--control shortens the outage to 8 s.
"""
from harness import RELAY_LINK, Plan, run_plan, run_script


def judge_evictions(is_control, directory):
    plan = Plan(84, 5, SampleInterval=2)
    plan.add_network(3, 1, 4)
    plan.add_hosts("relay", 20, {**RELAY_LINK, "nat_s": 30}, ["--rate", "2Mbit"])
    for index, user in enumerate(plan.add_hosts("user", 8, {"rtt_ms": 50, "down": 10, "up": 3, "nat_s": 30})):
        plan.add_flow(user, "idle", 0, "write 10; sleep_until 82; write 10; await 10; fin", "await 20; write 10; await_eof; fin")
        plan.add_fault(25 + index * 0.3, "cut", user, 8 if is_control else 35)
    counters = {sample["Host"]: sample["Status"]["sender"]["counters"]["window"] for sample in run_plan(plan, directory)["Samples"] if "sender" in sample["Status"]}
    counts = [item["dead_evictions"] + item["blackhole_evictions"] for _, item in sorted(counters.items())]
    return sum(counts) > 0, f"evictions of honest relays per user: {counts}"


run_script(judge_evictions)
