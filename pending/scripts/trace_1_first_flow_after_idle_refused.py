#!/usr/bin/env python3
"""One of two gateways dies while 20 senders (round trip 1 s) have been idle for 5 minutes. 30 s later each opens one flow.

--control leaves the gateway alive. A run takes 6.5 minutes.
"""
from harness import FOREVER, Plan, run_plan, run_script


def judge_first_flows(is_control, directory):
    plan = Plan(350, 20, SampleInterval=2)
    plan.add_network(3, 2, 28)
    for index, user in enumerate(plan.add_hosts("user", 20, {"rtt_ms": 1000, "down": 10, "up": 3, "nat_s": 30})):
        plan.add_download(user, 0, 500)
        plan.add_download(user, 340 + index * 0.3, 500, kind="late")
    if not is_control:
        plan.add_fault(310, "kill", "gateway0", FOREVER)
    flows = run_plan(plan, directory)["Flows"]
    users = {flow["User"] for flow in flows if flow["Kind"] != "late" and flow["Origins"][0]["Peer"] == "gateway0"}
    outcomes = [(flow["Refusal"], round(flow["Answered"] - flow["Start"], 1)) for flow in flows if flow["Kind"] == "late" and flow["User"] in users]
    refused_count = sum(bool(refusal) for refusal, _ in outcomes)
    return refused_count > 0, f"{refused_count} of {len(users)} first flows of gateway0's users were refused: {outcomes}"


run_script(judge_first_flows)
