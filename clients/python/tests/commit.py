"""Commits one row: commit.py API_PORT CONNECTION_STRING TICKET"""

import sys

import psycopg

import fenceline
from fenceline.postgres import Database

with psycopg.connect(sys.argv[2]) as connection:
    with Database(fenceline.Sidecar(int(sys.argv[1])), connection).transaction([sys.argv[3]]):
        connection.execute("INSERT INTO landed VALUES (-100)")
