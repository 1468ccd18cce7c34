#!/usr/bin/env python3
"""Check that the tests by failure rate ignore neutral changes and detect regressions.

Usage: tools/mutations/rates.py neutral [--wide] [DRAW_COUNT...]
       tools/mutations/rates.py planted [MUTATION...]
       tools/mutations/rates.py reverted [FIX...]

neutral: each session discards DRAW_COUNT random numbers (default: 1 to 10), which moves every trace and changes no rule.
         go test must pass, and with --wide also the CI stage "rates".
planted: a mutation of check.py is active in 5% of the seeds. The CI stage "rates" must fail for the cases that test its promise.
reverted: a fix is undone. The directed tests of that fix must fail.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

sys.dont_write_bytecode = True
import check  # noqa: E402

SYSTEM_TESTS = "./internal/testing/systemtest"
# The CPU time per case of the CI stage "rates" on 32 cores.
CI_CASE_COST = "16s"

RISE = "the failure rate has risen"

# Maps a mutation of check.py to a case that it fails whenever it is active, and to the expected verdict.
PLANTED_MUTATIONS = {
    "no_resend": ("^TestLossAtTheGatewayBreaksNoFlow$", RISE),
    "no_fin": ("^TestHalfClosedFlowStaysOpen$", RISE),
    "no_eviction": ("^TestBlackholeIsFlaggedWithinThreeSeconds$/^both$", RISE),
    # A known bug fails every seed of this case.
    "corrupt": ("^TestSenderDeathResetsTheWriterOfASlowlyReadDownload$", "no seed may show"),
}

# Maps a fix to its package below internal, to the source text that undoes it, and to the tests that must then fail, by package.
REVERTED_FIXES = {
    "pause_in_outage": ("transport", {"max(silenceStart, l.resumedAt)": "silenceStart"}, {"transport": "TestPauseDuringALinkOutageIsExcludedOnce"}),
    "repair_tail": (
        "transport/flows",
        {"IsTail: f.send.isTail(block.End)": "IsTail: block.End == f.send.buffer.GetEnd()"},
        {"transport": "TestRepairSymbolIsNoTailWhileTheSocketHasMore"},
    ),
    "late_handshake_response": (
        "transport",
        {"b.inherited.add(now, now, int32(size))": "b.inherited.add(now, 0, int32(size))"},
        {"transport": "TestUnansweredHandshakeHoldsTheLeaseForTheReorderDelay", "testing/systemtest": "TestFirstDropOfALateHandshakeResponseStaysWithinTheEvictionBound"},
    ),
    "ended_session": (
        "transport",
        {"if gatewayMayBeSending {": "if false {"},
        {"transport": "TestPathThatEndedInAnOutageHoldsTheNextLease", "testing/systemtest": "TestFirstDropOfAnEndedSessionsPacketStaysWithinTheEvictionBound"},
    ),
    "ended_session_charge": ("transport", {"|| gatewayMayBeSending &&": "|| false &&"}, {"transport": "TestPathThatEndsInAnOutageIsChargedForTheGatewaysPackets"}),
    "excess_delay": ("transport", {"max(rtt-maxDelayVariation, 0)": "0"}, {"transport": "TestLargeProbeWaitsLongerAfterAPacketWithExcessiveDelay"}),
    "late_large_probe": (
        "transport",
        {"(s.isLeaseEnding(now, path) ||": "(false ||"},
        {"transport": "TestProbeIsSmallIfItsLeaseEndsWithinARoundTrip|TestProbeBesideAHealthyPathAllowsForAnUnmeasuredDelay"},
    ),
    "late_small_packets": (
        "transport",
        {"s.getArrivalAge(now, path) < evictionBound": "true"},
        {"transport": "TestSmallPacketsThatMayArriveAfterTheBoundStayWithinTheAllowance"},
    ),
    "paused_blackhole": (
        "testing/systemtest",
        {"now = max(arrivalTime, pause.Start)": ""},
        {"testing/systemtest": "TestPacketsOfAPausedBlackholeCountAtTheirArrival"},
    ),
    "quarantined_batch": (
        "sender/window",
        {"cache.isSample = isSample && slices": "cache.isSample = isSample || slices"},
        {"testing/systemtest": "TestQuarantinedRelaysReturnWhenABatchHasNoOthers"},
    ),
    "attach_charge": ("transport", {"attachingProbeSize - smallPacketSize": "0"}, {"transport": "TestAttachIsChargedAtItsSizeOnTheLink"}),
    "severe_congestion": ("gateway/relaystate", {"(b.isSevere.Load() || !b": "(false || !b"}, {"gateway/relaystate": "TestOnlyARelaysOwnDelayLowersItsRate"}),
    "queued_probe": ("transport", {"if s.mayHaveQueuedData(path) && 2*": "if false && 2*"}, {"transport": "TestProbeBehindAFullFlightIsSmall"}),
    "unconfirmed_flight": (
        "transport",
        {"GetInFlightLimit(s.getLatestRTT(now))": "GetInFlightLimit(s.GetCongestedRTT(now))"},
        {"transport": "TestFlightShrinksWhileNothingIsConfirmed"},
    ),
    "base_rtt_step": (
        "transport/congestion",
        {"cmp.Or(s.interval.startBaseRTT, s.baseRTT)": "cmp.Or(s.baseRTT)"},
        {"transport/congestion": "TestOneAcknowledgmentOfManyPathsBarelyRaisesTheBaseRTT"},
    ),
    "older_backlog": ("transport", {"c.burstBytes += size": "c.burstBytes = 1 << 30"}, {"transport": "TestBurstOmitsThePacersOlderBacklog"}),
    "recovery_queue": ("transport/congestion", {"3*rtt+maxRecoveryQueue": "time.Minute"}, {"transport/congestion": "TestFalseRecoveryProbeBuildsABoundedQueue"}),
    "drained_queue": ("transport", {"maxRTTSpread), path.minRTT)": "maxRTTSpread), 0)"}, {"transport": "TestDrainedQueueIsNoClockStep"}),
    "guessed_capacity": (
        "transport/congestion",
        {" && fairRate < a.deliveredCapacity.Scale(1-2*rateError)": ""},
        {"transport/congestion": "TestGuessedCapacityStartsNoCompetition"},
    ),
    "competing_queue": (
        "transport/congestion",
        {"if a.isCompeting() && a.deliveryRate > 0 {": "if false {"},
        {"transport/congestion": "TestCompetingSessionBoundsItsOwnQueue"},
    ),
    "suspect_poll": (
        "transport",
        {"path.state != pathActive && !usesAnyPath": "path.state != pathActive || !usesAnyPath && false"},
        {"transport": "TestWaitingFlowPollsSuspectPathsUntilTheirLeasesEnd"},
    ),
    "heavy_loss_polls": ("transport", {"s.getSharedLoss(nil, 0) > heavyProgressLoss": "false"}, {"transport": "TestHeavyLossDoublesThePollsOfAllFlows"}),
    "overtaken_path": ("transport", {"delay += 2 * unavailablePenalty": ""}, {"transport": "TestWaitingFlowAvoidsAnOvertakenPath"}),
    "unpaced_window": ("transport", {"option.spreadWindow(now)": ""}, {"transport": "TestRelayOfUnknownRateGetsNoBurstAtALongRoundTrip"}),
    "joining_path": ("transport", {"if !hasBase && rtt <=": "if false && rtt <="}, {"transport": "TestFastPathThatJoinsCongestedRelaysKeepsItsBaseDelay"}),
    "slow_probe_gain": (
        "transport/congestion",
        {"probeDuration-longProbeDuration": "0*probeDuration"},
        {"transport/congestion": "TestProbeOfAFewPacketsPerSecondRaisesTheBandwidth"},
    ),
    "partial_clock_step": (
        "transport",
        {
            "s.rate.hasClockOffset, s.rate.minBaseDelay = false, 0": "s.rate.clockOffset += wire.Ticks((delay - base) / wire.TickDuration); s.rate.minBaseDelay = 0",
            "other.forwardDelay, other.returnDelay = 0,": "other.returnDelay =",
        },
        {"transport": "TestPartlySeenClockStepLeavesPathsComparable"},
    ),
    "route_share": (
        "transport/congestion",
        {"minShare  = 0.2": "minShare  = 0.1"},
        {"transport/congestion": "TestLongerRouteIsRecognizedDespiteErrorsOfTheBaseDelays"},
    ),
    "route_spread": ("transport/congestion", {"+m.minDelay/8": ""}, {"transport/congestion": "TestLongerRouteIsRecognizedDespiteErrorsOfTheBaseDelays"}),
    "long_floor": ("transport/congestion", {"+a.floor/16": ""}, {"transport/congestion": "TestSmallErrorOfALongFloorIsNoQueue"}),
    "probe_spacing": (
        "transport",
        {"min(2*s.GetCongestedRTT(now), maxProbeSpacing)": "2*s.GetCongestedRTT(now)"},
        {"transport": "TestSecondProbePrecedesTheExpiryOfAnUnusedAttachment"},
    ),
    "address_change": (
        "sender/window",
        {"member.receiptAt = min(member.receiptAt, w.reconnect.since)": "_ = member"},
        {"sender/window": "TestAddressChangeVoidsTheAnswersOfAReconnect"},
    ),
    "relay_budget": (
        "transport",
        {"budget.lastLargeAt = max(budget.lastLargeAt, path.getLargeUnvalidatedTime())": ""},
        {"transport": "TestNextPathWaitsForTheAllowanceToRefill"},
    ),
    "shared_loss": ("transport", {"shared := s.getSharedLoss(path, count)": "shared := 0.0"}, {"transport": "TestPersistentLossNeedsOtherPathsThatDeliver"}),
    "restart_lease": (
        "transport",
        {"path.lease.loss, path.untrackedSince, path.hasLatePacket = loss,": "path.lease.loss, path.untrackedSince, path.hasLatePacket = unresolvedLoss{},"},
        {"transport": "TestRestartKeepsTheSendersUnvalidatedPackets"},
    ),
    "withheld_fin": (
        "transport/flows",
        {"releases that FIN.\n\tf.checkDelivery(now)": ""},
        {"testing/systemtest": "TestStallOfAWithheldFINCountsThroughAResumption"},
    ),
}

# The name of the subtest, with its seed, decides before the network's start. Each child process of a sweep runs one seed at a time, so it may set global variables.
PLANTING_PROLOGUE = "if kind == roleGateway { plantMutation(n.t.Name()) }"
PLANTING_SOURCE = """package systemtest

import (
	"crypto/sha256"
	"encoding/binary"
	"os"

	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/transport/flows"
)

func plantMutation(testName string) {
	digest := sha256.Sum256([]byte(testName))
	if flows.Mutation = ""; binary.BigEndian.Uint64(digest[:])%20 == 0 {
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
        environment = os.environ | variables | {"GOFLAGS": f"-overlay={overlay}", "SWEEP_CPU": CI_CASE_COST}
        return subprocess.run(command, cwd=check.ROOT, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)


def report_result(label: str, is_expected: bool, process: subprocess.CompletedProcess) -> bool:
    print(f"{'ok  ' if is_expected else 'FAIL'} {label}\n{process.stdout[-8000:]}", flush=True)
    return is_expected


def select_names(names: list[str], table: dict) -> list[str]:
    if unknown_names := set(names) - set(table):
        sys.exit(f"unknown names {sorted(unknown_names)}, expected some of: {', '.join(table)}")
    return names or list(table)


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
    check.PROLOGUES["testing/systemtest", "network", "placeNodes"] = PLANTING_PROLOGUE
    sources = check.insert_prologues() | {check.ROOT / SYSTEM_TESTS / "planting_test.go": PLANTING_SOURCE}
    results = []
    for name in select_names(names, PLANTED_MUTATIONS):
        pattern, expected_verdict = PLANTED_MUTATIONS[name]
        process = run_with_overlay(sources, [".ci/run", "rates"], {"MUTATION": name, "SWEEP_PATTERN": pattern})
        results.append(report_result(f"{name} in 5% of the seeds", process.returncode != 0 and expected_verdict in process.stdout, process))
    return results


def replace_texts(package: str, replacements: dict[str, str]) -> dict[Path, str]:
    sources = {}
    for old_text, new_text in replacements.items():
        paths = [path for path in (check.ROOT / "internal" / package).glob("*.go") if old_text in path.read_text()]
        if len(paths) != 1:
            sys.exit(f"{len(paths)} files of internal/{package} contain {old_text!r}, expected 1; update REVERTED_FIXES")
        sources[paths[0]] = sources.get(paths[0], paths[0].read_text()).replace(old_text, new_text)
    return sources


def check_reverted_fixes(names: list[str]) -> list[bool]:
    results = []
    for name in select_names(names, REVERTED_FIXES):
        package, replacements, tests = REVERTED_FIXES[name]
        for test_package, pattern in tests.items():
            command = ["go", "test", "-vet=off", f"./internal/{test_package}", "-run", f"^({pattern})$"]
            process = run_with_overlay(replace_texts(package, replacements), command, {})
            results.append(all(f"--- FAIL: {test} " in process.stdout for test in pattern.split("|")))
            print(f"ok   {name} fails {pattern}" if results[-1] else f"FAIL {name}: expected a failure of {pattern}\n{process.stdout}", flush=True)
    return results


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("mode", choices=["neutral", "planted", "reverted"])
    parser.add_argument("--wide", action="store_true")
    parser.add_argument("names", nargs="*")
    arguments = parser.parse_intermixed_args()
    if arguments.mode == "neutral":
        outcomes = check_neutral_changes(arguments.names, arguments.wide)
    else:
        outcomes = {"planted": check_planted_regressions, "reverted": check_reverted_fixes}[arguments.mode](arguments.names)
    sys.exit(0 if all(outcomes) else 1)
