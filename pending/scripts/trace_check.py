#!/usr/bin/env python3
"""Usage: trace_check.py OUTPUT_DIRECTORY. Adds rules for UDP, regions and service gaps to those of check.py."""
import collections, json, sys
from check import check_history


def list_udp_gaps(flow, minimum):
    """Return the intervals of at least `minimum` seconds whose datagrams all got no reply."""
    answered, gaps, start = {int(sequence) for sequence, _ in flow["Replies"] or []}, [], None
    times = flow["SendTimes"] or []
    for sequence, time in enumerate(times):
        if sequence not in answered and start is None:
            start = time
        if start is not None and (sequence in answered or sequence == len(times) - 1):
            if time - start >= max(minimum, 2.5 * flow["Interval"]):
                gaps.append((round(start, 1), round(time, 1)))
            start = None
    return gaps


def print_report(history, name):
    check_history(history).print_summary(name, 5)
    hosts = {host["Name"]: host for host in history["Hosts"]}
    notes, datagram_count = collections.defaultdict(lambda: collections.defaultdict(list)), 0
    for flow in history["UDPFlows"] or []:
        user = notes[flow["User"]]
        datagram_count += len(flow["SendTimes"] or [])
        for key in "Arrivals", "Replies":
            if len({sequence for sequence, _ in flow[key] or []}) != len(flow[key] or []):
                user["UDP DUPLICATE"].append(key)
        if flow["CorruptCount"]:
            user["UDP CORRUPT"].append(flow["CorruptCount"])
        arrivals = dict(map(tuple, flow["Arrivals"] or []))
        delays = [(time - flow["SendTimes"][int(sequence)], time) for sequence, time in arrivals.items()] + [(time - arrivals[sequence], time) for sequence, time in flow["Replies"] or []]
        if delays and max(delays)[0] > 2:
            user["udp late"].append("%.1f@%.0f" % max(delays))
        user["udp gap"] += list_udp_gaps(flow, 6)
    for flow in history["Flows"]:
        user = notes[flow["User"]]
        flags = hosts[flow["User"]]["Flags"] or []
        if flow["Refusal"]:
            user[flow["Refusal"]].append(round(flow["Start"]))
        elif flow["Answered"] - flow["Start"] > 6:
            user["slow open"].append(round(flow["Start"]))
        if flow["Client"] and flow["Client"]["ErrorTime"] and "reset" not in flow["Kind"]:
            user["reset"].append(round(flow["Client"]["ErrorTime"]))
        elif flow["Client"] and not flow["Client"]["IsDone"]:
            user["unfinished"].append(flow["Kind"])
        if "--region" in flags and any(hosts[origin["Peer"]]["Region"] != flags[flags.index("--region") + 1] for origin in flow["Origins"] or []):
            user["WRONG REGION"].append(round(flow["Start"]))
    for name, items in sorted(notes.items()):
        items = {key: sorted(set(values)) for key, values in items.items() if values}
        if items:
            host, link = hosts[name], hosts[name]["Link"]
            kind = "tcp" if link["block_udp"] else "symmetric" if link["Symmetric"] else "cone" if link["nat_s"] else "public"
            print("  ", name, kind, link["rtt_ms"], host["Region"], "OLD" * bool(host["Binary"]), *(host["Flags"] or []), {key: values if len(values) < 7 else f"{len(values)}x {values[0]}..{values[-1]}" for key, values in items.items()})
    print("   datagrams:", datagram_count)


if __name__ == "__main__":
    print_report(json.load(open(sys.argv[1] + "/history.json")), sys.argv[1])
