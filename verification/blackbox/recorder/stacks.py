"""Records the components in stacks/: grants for them to work under, and revokes while they do.

It goes on past the load's end until each route has worked again and been refused, or time is up.
"""

import asyncio
import itertools
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from stacks import routes

from .api import Api
from .bursts import Caller
from .dispatcher import Dispatcher, Patient
from .incident import Operator
from .load import Load
from .run import Run
from .stores import Stores
from .tape import Json, Tape, now_us

STORES = "stores"
LIVE = 6
REVOKE_EVERY_S = 0.4
COMMAND_EVERY_S = 1.5
IDLE_ROWS = 10
PATIENCE_S = 90
# Each route works under at least this many grants that are then revoked.
LEAST_TRIED = 3
# A reader's longest stall ends, and the last revoke's deadline passes, while observers still watch.
WATCH_ON_S = 7
NEVER = 1 << 62


def grant_of(patient: str, app: str = "clinic") -> Json:
    return {"patient": patient, "app": app, "scope": "labs"}


class Recording:
    def __init__(self, run: Run, hosts: list[str], sink_host: str, sink_port: int, first_release: Path) -> None:
        profile, name = run.profile, f"{run.seed}.stacks"
        self._run = run
        self._hosts = hosts
        self._address = sink_host, sink_port + routes.DISPATCHER
        self._end_us = run.at_us(run.seconds)
        self._tape = Tape(run.out, "stacks")
        span = (run.at_us(0), run.seconds + PATIENCE_S)
        self._load = Load(Api(profile), self._tape, name, lambda _: None, *span)
        self._caller = Caller(run.launcher, profile, self._load, self._tape)
        self._operator = Operator(run.launcher, profile, run.out, self._tape)
        self._dispatcher = Dispatcher(self._tape, name)
        self._stores = Stores(run.launcher.parent.parent, first_release, run.out, sink_host, sink_port)
        self._names: Iterator[str] = map("s{}".format, itertools.count())
        self._revoking = True
        self._spared: set[str] = set()
        self._queued: Counter[str] = Counter()
        self._rows: dict[tuple[str, str], int] = {}
        self._until_us = NEVER

    def record(self) -> None:
        try:
            self._stores.start()
            asyncio.run(self._record())
        finally:
            self._stores.stop()
        for (route, ticket), at in self._dispatcher.last_landings.items():
            seen = self._dispatcher.last_seen[route, ticket]
            self._tape.write("landing", route=route, ticket=ticket, at=at, seen=seen)
        for ticket, count in self._queued.items():
            self._tape.write("imports", ticket=ticket, queued=count, stored=self._stored(ticket))
        self._tape.write("stacks", hosts=self._hosts, delayed=self._stores.delayed, until=self._until_us)
        self._tape.close()

    async def _record(self) -> None:
        servers = await self._stores.open_proxies()
        servers.append(await asyncio.start_server(self._dispatcher.talk, *self._address))
        watching = [asyncio.create_task(self._watch_broker()), asyncio.create_task(self._play())]
        try:
            await asyncio.gather(
                asyncio.to_thread(self._revoke_by_client),
                asyncio.to_thread(self._revoke_by_command),
                self._await_every_route(),
            )
        finally:
            self._revoking, self._until_us = False, now_us()
        await asyncio.gather(asyncio.to_thread(self._operator.prove), asyncio.sleep(WATCH_ON_S))
        await self._await_listeners()
        for task in [task for task in watching if task.done()]:
            task.result()
        for server in servers:
            server.close()

    async def _watch_broker(self) -> None:
        while True:
            for landing in self._stores.segments.look(now_us()):
                self._dispatcher.land(landing, now_us())
                if landing.route.endswith("java/send") and now_us() < self._until_us:
                    self._queued[landing.ticket] += 1
            await asyncio.sleep(0.002)

    async def _read_commits(self) -> None:
        for landing, rows in (await asyncio.to_thread(self._stores.commits)).items():
            self._dispatcher.land(landing, landing.after)
            self._rows[landing.route, landing.ticket] = rows

    def _revoked(self) -> set[str]:
        return {patient.ticket for patient in self._dispatcher.revoked} - self._spared

    def _stored(self, ticket: str) -> dict[str, int]:
        return {host: self._rows.get((f"{host}.spring/listener", ticket), 0) for host in self._hosts}

    async def _await_listeners(self) -> None:
        """They may have a backlog, so this waits for as long as it shrinks."""
        least, since = NEVER, now_us()
        valid = self._queued.keys() - self._revoked()
        while least and now_us() < since + PATIENCE_S * 1e6 / 3:
            await self._read_commits()
            owed = sum(max(0, self._queued[t] - rows) for t in valid for rows in self._stored(t).values())
            least, since = (owed, now_us()) if owed < least else (least, since)
            await asyncio.sleep(1 if least else 0)

    async def _play(self) -> None:
        for step in self._run.plan:
            if step.who == STORES:
                await asyncio.sleep((self._run.at_us(step.second) - now_us()) / 1e6)
                match step.action, *step.words:
                    case "delay", seconds:
                        self._stores.delay(float(seconds))
                    case "protect", "rolling":
                        await asyncio.to_thread(self._stores.upgrade)
                    case "protect", "finally":
                        await asyncio.to_thread(self._stores.protect)
                    case _:
                        raise SystemExit(f"the stores cannot do {step}")

    async def _await_every_route(self) -> None:
        hosts = self._hosts
        every = routes.on(hosts, routes.ASKED + routes.QUEUED + routes.UNGUARDED)
        await asyncio.sleep((self._end_us - now_us()) / 1e6)
        while now_us() < self._end_us + PATIENCE_S * 1e6:
            await asyncio.sleep(1)
            await self._read_commits()
            landings = self._dispatcher.last_landings.items()
            revoked = self._revoked()
            tried = Counter(route for (route, ticket), _ in landings if ticket in revoked)
            working = {route for (route, _), at in landings if at > self._end_us and tried[route] >= LEAST_TRIED}
            if every <= working and routes.on(hosts, routes.ASKED) <= self._dispatcher.refusing:
                break
        self._revoking = False

    def _revoke_by_client(self) -> None:
        """The grant, the patient, the app that holds the data, or only the app that views it."""
        self._dispatcher.steady, live = self._new_patient(), self._dispatcher.live
        live += [self._new_patient() for _ in range(LIVE)]
        for app, scope in itertools.cycle([("clinic", "labs"), ("", ""), ("clinic", ""), ("viewer", "")]):
            self._dispatcher.next_to_go["client"] = live[:1]
            live.append(self._new_patient())
            time.sleep(REVOKE_EVERY_S)
            if not self._revoking:
                break
            target = {"patient": live[0].name, "app": app, "scope": scope}
            self._caller.revoke({live[0].name: {k: v for k, v in target.items() if v}})
            if app == "viewer":
                self._spared.add(live[0].ticket)
            self._dispatcher.revoked.append(live.pop(0))
        self._caller.close()

    def _revoke_by_command(self) -> None:
        while self._revoking:
            leavers = self._about_to_leave(2)
            idle = [grant_of(next(self._names)) for _ in range(IDLE_ROWS)]
            for grant in idle[1:]:  # The first is a typing slip.
                self._grant(grant)
            self._operator.revoke_file([grant_of(patient.name) for patient in leavers] + idle)
            self._dispatcher.revoked += leavers
            (leaver,) = self._about_to_leave(1)
            self._operator.disconnect(leaver.name, "viewer")
            self._spared.add(leaver.ticket)
            self._dispatcher.revoked.append(leaver)

    def _about_to_leave(self, count: int) -> list[Patient]:
        patients = [self._new_patient() for _ in range(count)]
        self._dispatcher.next_to_go["command"] = patients
        time.sleep(COMMAND_EVERY_S)
        return patients

    def _new_patient(self) -> Patient:
        name = next(self._names)
        return Patient(name, self._grant(grant_of(name)), self._grant(grant_of(name, "viewer")))

    def _grant(self, grant: Json) -> str:
        while now_us() < self._end_us + 2 * PATIENCE_S * 1e6:
            _, reply = self._load.ask("grant", "/v1/grants", grant | {"epoch": 0})
            if "ticket" in reply:
                return str(reply["ticket"])
            time.sleep(0.1)
        raise SystemExit(f"the log never granted {grant}")


def record(run: Run, hosts: list[str], sink_host: str, sink_port: int, first_release: Path) -> None:
    if hosts:
        Recording(run, hosts, sink_host, sink_port, first_release).record()
