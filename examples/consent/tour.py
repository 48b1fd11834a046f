"""Gives a consent, uses it, withdraws it, and checks that everything stopped."""

import json
import signal
import sys
import tempfile
import time
from datetime import datetime, timezone
from pathlib import Path

import psycopg

import oauth
from servers import RELEASE, Servers

RESULTS = 1_000


def require(condition: bool, what: str) -> None:
    if not condition:
        sys.exit(f"FAILED: {what}")


def store_results(servers: Servers) -> None:
    """They came from a laboratory, under a grant of their own."""
    ticket = servers.fenceline("grant --patient ann --app laboratory --scope results").strip()
    with psycopg.connect(servers.database("postgres")) as connection:
        for number in range(RESULTS):
            resource = {
                "resourceType": "Observation",
                "id": str(number),
                "status": "final",
                "code": {"text": "Glucose"},
                "subject": {"reference": "Patient/ann"},
                "valueQuantity": {"value": 80 + number % 40, "unit": "mg/dL"},
            }
            connection.execute(
                "INSERT INTO observations VALUES (%s, 'ann', %s, %s)",
                [number, json.dumps(resource), [ticket]],
            )


def start(servers: Servers, export: Path) -> None:
    print("Building the service, and fetching Keycloak")
    servers.build()
    print("Starting Fenceline, Keycloak, PostgreSQL, the FHIR service and the Python exporter")
    servers.start_fenceline()
    servers.start_keycloak()
    servers.start_postgres()
    store_results(servers)
    servers.start_components(export)
    servers.wait_for_output("service", "Started FhirService")
    servers.wait_for_output("keycloak", "Listening on")
    servers.wait_until("keycloak", lambda: oauth.call("GET", servers.issuer).status == 200)
    version = servers.output("service").split("using Java ")[1].split()[0]
    print(f"The FHIR service runs on Java {version}\n")


def tour(servers: Servers, export: Path) -> None:
    service = f"http://127.0.0.1:{servers.service_port}"
    tokens = oauth.consent(servers.issuer, "ann")
    token = tokens["access_token"]
    print(f"1. Ann lets {oauth.APP} read her results. Its token lasts {tokens['expires_in']} s.")

    read = oauth.call("GET", f"{service}/fhir/Observation", token=token)
    require(read.status == 200, f"the first read got {read.status}")
    print(f"2. The app reads a bundle of {len(read.json()['entry'])} observations.")

    require(
        oauth.call("POST", f"{service}/exports", token=token).status == 202,
        "the export was not queued",
    )
    servers.wait_until("exporter", lambda: export.exists() and export.read_text().count("\n") >= 10)
    print("3. It asks for an export, and the Python worker begins to write it.")

    require(oauth.withdraw(servers.issuer, "ann").status == 204, "the withdrawal failed")
    print("4. Ann withdraws her consent in Keycloak.")

    read = oauth.call("GET", f"{service}/fhir/Observation", token=token)
    require(read.status == 401, f"the read after the withdrawal got {read.status}")
    print(f"5. The same token now gets 401: {read.headers['WWW-Authenticate']}")
    refresh = oauth.token_request(
        servers.issuer,
        client_id=oauth.APP,
        grant_type="refresh_token",
        refresh_token=tokens["refresh_token"],
    )
    require(refresh.status == 400, f"the refresh got {refresh.status}")
    print(f"   A refresh gets {refresh.json()['error']}.")

    servers.wait_for_output("exporter", "revoked")
    time.sleep(1)
    receipt = servers.fenceline_json(f"receipt search --patient ann --app {oauth.APP}")["receipts"][
        0
    ]
    written = datetime.fromtimestamp(export.stat().st_mtime, timezone.utc)
    last_stale = datetime.fromisoformat(receipt["last_stale"][:26].rstrip("Z") + "+00:00")
    require(written <= last_stale, f"the export was written at {written}, after {last_stale}")
    lines = export.read_text().count("\n")
    margin = (last_stale - written).total_seconds() * 1000
    print(
        f"6. The export stopped at {lines} of {RESULTS},"
        f" {margin:.0f} ms before the receipt's last stale moment.\n"
    )

    print(servers.fenceline(f"receipt show {receipt['id']} --full"))
    servers.fenceline(f"receipt export {receipt['id']}")
    verify = ["verify", f"receipt-{receipt['id']}.json", "--key", ".fenceline/receipt.pub"]
    print(servers.run(RELEASE / "bin/fenceline", *verify).splitlines()[-1])


def main() -> None:
    signal.signal(signal.SIGTERM, lambda number, frame: sys.exit("stopped"))
    with tempfile.TemporaryDirectory(prefix="fenceline-consent") as name, Servers(
        Path(name)
    ) as servers:
        export = servers.directory / "export.ndjson"
        start(servers, export)
        tour(servers, export)


if __name__ == "__main__":
    main()
