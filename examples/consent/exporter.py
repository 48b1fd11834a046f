"""Copies a patient's observations to a file for the app that asked.

Arguments: SIDECAR_PORT DATABASE FILE
"""

import sys
import time

import psycopg

import fenceline
import fenceline.postgres


def main(port: str, url: str, path: str) -> None:
    sidecar = fenceline.Sidecar(int(port))
    with psycopg.connect(url, autocommit=True) as connection:
        while not (job := connection.execute("SELECT patient, reader FROM export_jobs").fetchone()):
            time.sleep(0.1)
        patient, reader = job
        sidecar.await_lease(30)
        database = fenceline.postgres.Database(sidecar, connection)
        rows = database.select(
            "SELECT * FROM observations WHERE patient = %s ORDER BY id", [patient]
        )
    with open(path, "ab") as file:
        for row in rows:
            while True:
                try:
                    sidecar.write(file, f"{row['resource']}\n".encode(), reader + row["tickets"])
                    break
                except fenceline.LeaseExpired:
                    sidecar.await_lease(30)
                except fenceline.Revoked:
                    print("revoked")
                    return
            # Slowly, so that the withdrawal finds it at work.
            time.sleep(0.1)
    print("finished")


if __name__ == "__main__":
    main(*sys.argv[1:])
