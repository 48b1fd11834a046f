"""Times a read and a write on a protected table and on a plain one, in turns.

The arguments are the sidecar's port, a live ticket, and the connection strings of a superuser and
of the component's role. The database needs protect.sql. It prints median milliseconds.
"""

import statistics
import sys
import time
from collections.abc import Callable

import psycopg

import fenceline
from fenceline.postgres import Database

TURNS = 600
port, ticket, admin_address, address = sys.argv[1:]
connection = psycopg.connect(address)
plain = psycopg.connect(address)
database = Database(fenceline.Sidecar(int(port)), connection)
psycopg.connect(admin_address, autocommit=True).execute(
    f"""
    DROP TABLE IF EXISTS timed_stored, timed_plain CASCADE;
    CREATE TABLE timed (id int PRIMARY KEY, tickets text[] NOT NULL);
    CREATE TABLE timed_plain (id int PRIMARY KEY, labels text[] NOT NULL);
    GRANT ALL ON timed, timed_plain TO {connection.info.user};
    SELECT fenceline_guard.protect('timed')
    """
)


def run_plain(sql: str, parameters: list[object]) -> None:
    with plain.transaction():
        cursor = plain.execute(sql, parameters)
        assert cursor.rowcount == 1 and (cursor.description is None or cursor.fetchall())


def write(key: int) -> None:
    with database.transaction([ticket]):
        assert database.write("INSERT INTO timed VALUES (%s, %s)", [key, [ticket]]) == 1


def read(key: int) -> None:
    rows = database.select("SELECT * FROM timed WHERE id = %s", [key])
    assert rows == [{"id": key, "tickets": [ticket]}]


def compare(name: str, *works: Callable[[int], None]) -> None:
    millis: list[list[float]] = [[], []]
    for key in range(TURNS):
        for work, times in zip(works, millis):
            start = time.perf_counter()
            work(key)
            times.append(1000 * (time.perf_counter() - start))
    first, second = (statistics.median(times[TURNS // 2:]) for times in millis)
    print(f"{name:10} plain {first:6.3f}  protected {second:6.3f} {100 * first / second:4.0f}%")


compare(
    "1 insert", lambda k: run_plain("INSERT INTO timed_plain VALUES (%s, %s)", [k, [ticket]]), write
)
compare("point read", lambda k: run_plain("SELECT * FROM timed_plain WHERE id = %s", [k]), read)
