#!/usr/bin/env python3
"""Usage: explore.py OUTPUT_DIRECTORY SEED SCHEDULE [regions] [mixed]. Runs one fault schedule and checks the history."""
import random, sys
from harness import FOREVER, OLD_BINARY, RELAY_LINK, Plan, run_plan
from random_faults import add_random_flow
from scenarios import SCHEDULES
from trace_check import print_report


def get_address_change(old, new):
    return f"ip address del 10.$HOST_INDEX.{old}.2/8 dev access; ip address add 10.$HOST_INDEX.{new}.2/8 dev access"


SCHEDULES |= {
    "upgrade": [(2 + 2 * index, "terminate", f"directory{index}", 0.2, "upgrade") for index in range(3)] + [(10 + 28 * index, "terminate", f"gateway{index}", 0.5, "upgrade") for index in range(3)],
    "addresses": [(10, "shell", "user.*", 0, get_address_change(0, 1)), (30, "restart_nat", "user.*"), (45, "restart_nat", "relay.*"), (65, "shell", "relay.*[0-4]", 0, get_address_change(0, 1)),
                  (80, "shell", "user.*", 0, get_address_change(1, 2))],
    "hostile": [(5 + index * 3, "mangle", f"relay{index * 7 % 54}", FOREVER, mode, "", values) for index, (mode, values) in enumerate(
        [("replay", [1, 20]), ("corrupt", [0.1, 0]), ("reorder", [1, 2]), ("delay", [1, 4]), ("reorder", [0.15, 12]), ("delay", [1, 1.5])] * 3)],
    "region-loss": [(10, "suspend", "gateway2", 25), (55, "kill", "gateway[01]", 15, "empty")],
    "transport-changes": [(8, "block_udp", "user.*", 12), (30, "mtu", "user.*", 20, "", "", [1100]), (60, "block_udp", "user.*", 3), (65, "block_udp", "user.*", 3), (70, "block_udp", "user.*", 15)],
}


def create_plan(seed, faults, options, duration=100, user_count=25, gateway_count=3, relay_count=54):
    generator, plan = random.Random(seed), Plan(duration, 15, SampleInterval=2, UDPFlows=[])

    def get_fields(index):
        return {"Region": ["east", "east", "west"][index % 3] * ("regions" in options), "Binary": OLD_BINARY * ("mixed" in options and generator.random() < 0.5)}
    for index in range(3):
        plan.add_hosts("directory", 1, **get_fields(index))
    for index in range(gateway_count):
        plan.add_hosts("gateway", 1, flags=["--drain-timeout", "20s"], **get_fields(index))
    for index in range(relay_count):
        plan.add_hosts("relay", 1, {**RELAY_LINK, **[{}, {"nat_s": 30}, {}, {"nat_s": 10}, {"nat_s": 30}, {}, {"nat_s": 30, "symmetric": True}][index % 7]}, ["--rate", generator.choice(["1Mbit", "2Mbit", "5Mbit"])], **get_fields(index))
    for index in range(user_count):
        link = {"rtt_ms": generator.choice([20, 60, 200, 400]), "down": 2, "up": 1, "queue_ms": 300}
        link.update([{}, {"nat_s": 30}, {"nat_s": 8}, {"nat_s": 30, "symmetric": True}, {"block_udp": True}][index % 5])
        user = plan.add_hosts("user", 1, link, ["--region", "east"] * ("regions" in options and index % 4 == 0), **get_fields(index))[0]
        plan.add_flow(user, "idle", generator.random(), f"write 10; sleep_until {duration}; write 10; await 10; fin", "await 20; write 10; await_eof; fin")
        if index % 7 > 1:
            plan.add_probes(user, generator.random(), duration, generator.choice([1, 3]))
            plan.data["UDPFlows"].append({"User": user, "Start": generator.random(), "Stop": duration, "Interval": 0.2, "Sizes": [0, 100, 1400, 30, 200, 3000]})
            for start in range(0, duration - 20, 20):
                plan.add_echo(user, start + generator.random(), start + 30, 2)
                generator.choice([plan.add_download, plan.add_upload])(user, start + generator.uniform(0, 20), 300000)
                for _ in range(6):
                    add_random_flow(plan, generator, user, start + generator.uniform(0, 20), duration, 100000)
        else:
            plan.add_probes(user, generator.uniform(20, 50), duration + 30, 30)
    for fault in faults:
        plan.add_fault(*fault)
    return plan


if __name__ == "__main__":
    print_report(run_plan(create_plan(int(sys.argv[2]), SCHEDULES[sys.argv[3]], sys.argv[4:]), sys.argv[1]), " ".join(sys.argv[1:]))
