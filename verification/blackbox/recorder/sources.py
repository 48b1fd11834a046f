"""The three sources of consents, each used as docs/fhir.md or docs/oauth.md says."""

import json
import os
import random
import runpy
import shutil
import subprocess
import time
from abc import ABC, abstractmethod
from collections.abc import Callable
from contextlib import ExitStack, suppress
from datetime import UTC, datetime
from functools import partial
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlencode

from .run import Run
from .tape import Json

Attempt = Callable[[], bool]
START_S = 180
CODES = "http://terminology.hl7.org/CodeSystem/"


def _start(servers: ExitStack, log: Path, *command: str | Path) -> None:
    server = subprocess.Popen(command, stdout=servers.enter_context(log.open("ab")), stderr=subprocess.STDOUT)
    servers.callback(server.wait)
    servers.callback(server.kill)


class Source(ABC):
    name: str
    grant: Json
    log: Path | None = None

    @abstractmethod
    def prepare(self, decision: str) -> Attempt:
        """The attempt says whether the source took the decision, and may be repeated."""

    def begin_round(self, number: int) -> None:
        pass

    def await_start(self) -> None:
        end = time.monotonic() + START_S
        while self.log and "Listening on" not in self.log.read_text():
            if time.monotonic() > end:
                raise SystemExit(f"{self.name} did not start: see {self.log}")
            time.sleep(0.2)


class Fhir(Source):
    def begin_round(self, number: int) -> None:
        self.grant = {"patient": f"{self.name}-{number}", "app": "diary", "scope": "patient/*.read"}
        self._versions: list[Json] = []

    def _add_version(self, decision: str) -> Json:
        role = {"coding": [{"system": CODES + "v3-ParticipationType", "code": "IRCP"}]}
        now = datetime.now(UTC).isoformat(timespec="milliseconds")
        consent = {
            "resourceType": "Consent",
            "id": self.grant["patient"],
            "meta": {"versionId": str(len(self._versions) + 1), "lastUpdated": now},
            "status": "active" if decision == "permit" else "inactive",
            "dateTime": now,
            "scope": {"coding": [{"system": CODES + "consentscope", "code": "patient-privacy"}]},
            "patient": {"reference": f"Patient/{self.grant['patient']}"},
            "provision": {"type": "permit", "actor": [{"role": role, "reference": {"identifier": {"value": "diary"}}}]},
        }
        self._versions.append(consent)
        return consent


class Files(Fhir):
    """A repeat loads every version so far, in any order. Files that are not called whole may be parts."""

    def __init__(self, run: Run, folder: Path, whole: bool) -> None:
        self.name = "files" if whole else "parts"
        self._file = folder / f"{self.name}.ndjson"
        options = ["--whole"] if whole else []
        self._command: list[str | Path] = [run.launcher, "consent", *options, self._file, "--profile", run.profile]
        self._output = (folder / f"{self.name}.log").open("ab")
        self._rng = random.Random(run.seed)

    def prepare(self, decision: str) -> Attempt:
        every = self._rng.sample(self._versions, len(self._versions))
        consents = every if decision == "repeat" else [self._add_version(decision)]
        self._file.write_text("".join(json.dumps(each) + "\n" for each in consents))
        return lambda: subprocess.call(self._command, stdout=self._output, stderr=self._output) == 0


class Hapi(Fhir):
    """A repeat saves the newest version again. The second withdrawal is a delete."""

    name = "hapi"

    def __init__(self, run: Run, folder: Path, servers: ExitStack, host: str, port: int) -> None:
        self._address, self.log = (host, port), folder / "hapi.log"
        java, jars = Path(os.environ["JAVA_HOME"], "bin/java"), run.launcher.parent.parent / "build/stacks/java/*"
        main = ("-Xmx300m", "-XX:TieredStopAtLevel=1", "-cp", jars, "io.fenceline.blackbox.ConsentServer")
        _start(servers, self.log, java, *main, run.profile, host, str(port), folder)

    def prepare(self, decision: str) -> Attempt:
        if decision == "withdraw" and len(self._versions) > 1:
            return partial(self._call, "DELETE", "")
        consent = self._versions[-1] if decision == "repeat" else self._add_version(decision)
        return partial(self._call, "PUT", json.dumps({key: consent[key] for key in consent.keys() - {"meta"}}))

    def _call(self, method: str, body: str) -> bool:
        connection = HTTPConnection(*self._address)
        connection.request(method, f"/Consent/{self.grant['patient']}", body, {"Content-Type": "application/fhir+json"})
        response = connection.getresponse()
        text = response.read()
        connection.close()
        if response.status not in (200, 201, 204, 503):
            raise SystemExit(f"HAPI answers {method} {body} with {response.status}: {text!r}")
        return response.status != 503


class Keycloak(Source):
    """It has the realm of examples/consent, whose browser it borrows. A repeat is a login or a withdrawal again."""

    name = "keycloak"
    grant = {"patient": "ann", "app": "sleep-app", "scope": "patient/Observation.rs"}

    def __init__(self, run: Run, folder: Path, servers: ExitStack, host: str, port: int, archive: Path) -> None:
        checkout, home = run.launcher.resolve().parent.parent, folder / "keycloak"
        self._oauth = runpy.run_path(str(checkout / "examples/consent/oauth.py"))
        self._issuer, self.log = f"http://{host}:{port}/realms/exchange", folder / "keycloak.log"
        self._last: Attempt = self._withdraw
        (home / "data/import").mkdir(parents=True)
        servers.callback(shutil.rmtree, home)
        subprocess.run(["tar", "xzf", archive, "-C", home, "--strip-components=1"], check=True)
        shutil.copy(next(checkout.glob("integrations/keycloak/target/*-provider.jar")), home / "providers")
        shutil.copy(checkout / "examples/consent/realm.json", home / "data/import")
        profile = f"--spi-user--jpa--fenceline-profile={run.profile.resolve()}"
        address = (f"--http-host={host}", f"--http-port={port}")
        _start(servers, self.log, home / "bin/kc.sh", "start-dev", "--import-realm", *address, profile)

    def prepare(self, decision: str) -> Attempt:
        self._last = {"permit": self._log_in, "withdraw": self._withdraw, "repeat": self._last}[decision]
        return self._last

    def _log_in(self) -> bool:
        callback = self._oauth["CALLBACK"]
        query = {"client_id": self.grant["app"], "scope": self.grant["scope"], "redirect_uri": callback}
        query |= {"response_type": "code", "code_challenge": "c" * 43, "code_challenge_method": "S256"}
        with suppress(RuntimeError, TimeoutError):
            browser = self._oauth["Browser"](f"{self._issuer}/protocol/openid-connect/auth?{urlencode(query)}")
            browser.submit(username="ann", password="ann")
            if not browser.url.startswith(callback):
                browser.submit(code=browser.find('name="code" value="([^"]+)'), accept="Yes")
            return bool(browser.url.startswith(callback) and "error=" not in browser.url)
        return False

    def _withdraw(self) -> bool:
        return bool(self._oauth["withdraw"](self._issuer, "ann").status == 204)
