#!/usr/bin/env python3
"""One relay of 10 forwards everything and sends an unrequested Receipt once a second. The users' uplinks fail for 12 s.

--control omits the receipts.
"""
from harness import RELAY_LINK, Plan, run_plan, run_script


def judge_idle_flows(is_control, directory):
    plan = Plan(25, 5, SampleInterval=2)
    plan.add_network(3, 1, 9)
    plan.add_hosts("relay", 1, RELAY_LINK, ["--rate", "2Mbit"], SignalMode="" if is_control else "receipts", SignalCount=1)
    for index, user in enumerate(plan.add_hosts("user", 8, {"rtt_ms": 50, "down": 10, "up": 3, "nat_s": 30})):
        plan.add_flow(user, "idle", 0, "write 10; sleep_until 24; write 10; await 10; fin", "await 20; write 10; await_eof; fin")
        plan.add_fault(4 + index * 0.3, "cut", user, 12, "out")
    reset_count = sum(flow["Client"]["ReadBytes"] < 10 for flow in run_plan(plan, directory)["Flows"])
    return reset_count > 0, f"{reset_count} of 8 idle flows were reset"


run_script(judge_idle_flows)
