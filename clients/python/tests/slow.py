"""Exports two records with a rest between them: slow.py API_PORT TICKET SECONDS"""

import sys
import time

import fenceline

with fenceline.Sidecar(int(sys.argv[1])).export("slow") as export:
    export.write(b"first ", [sys.argv[2]])
    time.sleep(float(sys.argv[3]))
    export.write(b"last", [sys.argv[2]])
