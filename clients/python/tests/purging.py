"""Uses a protected table once, closes its connection, and runs until its input ends."""

import os
import sys

import psycopg

import fenceline
from fenceline.postgres import Database

with psycopg.connect(os.environ["DATABASE"]) as connection:
    database = Database(fenceline.Sidecar(int(sys.argv[1])), connection)
    database.select(os.environ.get("QUERY", "SELECT id FROM visits WHERE id = 0"))
print("has read", flush=True)
sys.stdin.read()
