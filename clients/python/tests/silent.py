"""Calls a sidecar that is frozen: silent.py API_PORT TICKET"""

import sys
import time
import unittest

import fenceline

sidecar = fenceline.Sidecar(int(sys.argv[1]))
check = unittest.TestCase()
start = time.monotonic()
check.assertFalse(sidecar.await_lease(2))
check.assertAlmostEqual(time.monotonic() - start, 2.5, delta=0.55)
check.assertRaises(fenceline.LeaseExpired, sidecar.find_revoked, [sys.argv[2]])
check.assertLess(time.monotonic() - start, 15)
