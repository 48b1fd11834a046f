"""Tests of the figures for each fault, on a made-up history."""

import unittest

import faults


def revoke(request: int, due: int, accepted: int, complete: int | None) -> list[str]:
    """Takes milliseconds."""
    lines = [f"RevokeSent\t{due}000\t{request}\tGRANT", f"RevokeAccepted\t{accepted}000\t{request}"]
    return lines if complete is None else [*lines, f"Completed\t{complete}000\t{request}"]


class FaultsTest(unittest.TestCase):
    def test_a_fault_gets_the_revokes_that_were_on_their_way(self) -> None:
        history = [
            "FaultApplied\t5010000\t5000000\t0\tn1\t",
            "FaultLifted\t7000000\t0",
            "Run\t1000000\tname",
            "FaultPlanned\t5000000\t0\tpause\tleader",
            *revoke(0, 2000, 2003, 2010),
            *revoke(1, 4990, 4995, 5340),
            *revoke(2, 5020, 5300, 5350),
            *revoke(3, 5100, 5310, 5360),
            *revoke(4, 8000, 8004, None),
        ]

        self.assertEqual(
            faults.report(*faults.read(history)),
            [
                "no fault: stall 3, p50 10, p99 10, slowest 10 ms (due at 1000, accepted at 1003)",
                "pause leader: stall 280, p50 330, p99 350, slowest 350 ms"
                " (due at -10, accepted at -5)",
                "end of pause leader: stall 4, p50 inf, p99 inf, slowest inf ms"
                " (due at 1000, accepted at 1004)",
            ],
        )
