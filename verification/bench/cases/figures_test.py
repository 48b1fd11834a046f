"""Tests of the suite's figures, on made-up reports."""

import json
import unittest

import figures
import machine

FLEET = {
    "violations": 0,
    "never_completed": 0,
    "complete_ms": {"p50": 12.04, "p99": 19.0},
    "lost_work_ms": 0.0,
    "log_each_second": {"all_cores": 7.5, "handshakes": 0.0},
}
DRILL = {
    "verdict": "held",
    "revokes": {"complete_ms": {"p50": 5.6, "p99": 1971.0}, "slower_than_1s_share": 0.025},
    "lost_work": {"total_ms": 3.0},
    "killed_at_deadline": 424,
    "killed": {"healthy": 420},
    "cpu_cores": {"by_role": {"log": 2.0, "components": 12.9, "driver": 1.0, "host": 0.5}},
}


def cells(report: figures.Report, status: int = 0) -> dict[str, str]:
    row = figures.row(figures.Result("case", status, 1, report, None))
    return dict(zip(figures.HEADING.split(), row, strict=True))


class FiguresTest(unittest.TestCase):
    def test_a_line_has_the_figures_that_scripts_read(self) -> None:
        self.assertEqual(
            figures.line(figures.Result("fleet", 0, 1, FLEET, None)),
            "fleet violations:0 never_completed:0 complete_ms:{p50:12.04,p99:19.0} all_cores:7.5",
        )

    def test_a_drills_row_has_its_healthy_kills_and_its_roles(self) -> None:
        row = cells(DRILL)
        self.assertEqual(
            [row[key] for key in ("p99", ">1s%", "comp", "load", "lost", "killed", "result")],
            ["1971", "2.5", "12.9", "1.5", "3.0", "420", "ok"],
        )

    def test_a_crowd_fails_if_any_component_is_killed(self) -> None:
        killed = figures.Result("crowd", 0, 1, DRILL, None)
        self.assertFalse(killed.passed)
        self.assertEqual(figures.remarks(killed), ["FAILED", "killed:424"])
        spared = DRILL | {"killed_at_deadline": 0, "killed": {"healthy": 0}}
        self.assertTrue(figures.Result("crowd", 0, 1, spared, None).passed)

    def test_a_wrong_or_missing_answer_fails_and_says_which(self) -> None:
        self.assertEqual(cells(FLEET)["result"], "ok")
        self.assertEqual(cells(figures.report_of("Exception\n"))["result"], "FAILED no result")
        self.assertEqual(cells({"benchmark": "etcd-best"})["result"], "FAILED")
        row = cells(FLEET | {"never_completed": 9, "without_result": ["hosts-0.json"]}, 1)
        self.assertEqual(row["result"], "FAILED never_completed:9 without_result:hosts-0.json")
        self.assertEqual(row["killed"], "-")

    def test_a_sweep_is_charged_with_its_best_run(self) -> None:
        runs: list[figures.Report] = [{"pack_ms": ms, "measured_ms": [ms, 99]} for ms in (6, 9, 12)]
        runs.append({"benchmark": "etcd-best", "pack_ms": {"p50": 9, "p99": 6}})
        report = figures.report_of("\n".join(map(json.dumps, runs)))
        self.assertEqual(report["measured_ms"], [9, 99])

    def test_only_the_measured_seconds_count_and_each_role_apart(self) -> None:
        samples = [
            machine.Sample(at, 100 * at * at, 3 * at, 0, {1: ("log", at), 2: ("agent", at / 2)})
            for at in range(10)
        ]
        self.assertEqual(
            machine.cost(samples, 3.5, 6.5), machine.Cost(1000, 3, 0, {"log": 1, "agent": 0.5})
        )
