#!/usr/bin/env python3
"""Users whose network blocks UDP send 10 datagrams per second through UDP ASSOCIATE. Their links fail for 6 to 28 s.

--control lets UDP pass, so the senders do not use the TCP fallback.
"""
from harness import Plan, run_plan, run_script


def judge_datagram_ages(is_control, directory):
    plan = Plan(40, 2, SampleInterval=2, UDPFlows=[])
    plan.add_network(3, 1, 12)
    for index, user in enumerate(plan.add_hosts("user", 12, {"rtt_ms": 50, "down": 10, "up": 3, "block_udp": not is_control})):
        plan.data["UDPFlows"].append({"User": user, "Start": 0, "Stop": 38, "Interval": 0.1, "Sizes": [200]})
        plan.add_fault(4, "cut", user, 6 + index * 2)
    flows = run_plan(plan, directory)["UDPFlows"]
    ages = [time - flow["SendTimes"][int(sequence)] for flow in flows for sequence, time in flow["Arrivals"]]
    late_count = sum(age > 3 for age in ages)
    return late_count > 0, f"{late_count} of {len(ages)} datagrams reached the origin over 3 s late, the oldest after {max(ages):.1f} s"


run_script(judge_datagram_ages)
