"""Late data at each kind of destination, routes that were not tested, and false bundles."""

from judge.effects import limits
from judge.record import NEVER, Json, Record

from .planting import breaks, pick


def landing_on(record: Record, way: str) -> Json:
    stopped = limits(record)["stopped"]
    return pick(
        record, "landing", lambda it: it["route"].endswith(way) and stopped.of(it["ticket"]) != NEVER
    )


def land_late(record: Record, way: str, promise: str) -> None:
    landing = landing_on(record, way)
    landing["at"] = limits(record)[promise].of(landing["ticket"]) + 1


def drop(record: Record, kind: str, way: str) -> None:
    record.events[kind] = [each for each in record.events[kind] if not each["route"].endswith(way)]


@breaks("stopped", needs="stacks")
def commit_just_after_its_receipt(record: Record) -> None:
    land_late(record, "spring/post", "stopped")


@breaks("deadline", needs="stacks")
def append_just_past_the_bound(record: Record) -> None:
    land_late(record, "java/send", "deadline")


@breaks("last-stale", needs="stacks")
def file_written_after_the_last_stale_moment(record: Record) -> None:
    land_late(record, "python/file", "last-stale")


@breaks("stopped", needs="stacks")
def send_queue_that_drains_after_its_receipt(record: Record) -> None:
    land_late(record, "java/plain-socket", "stopped")


@breaks("recovers", needs="stacks")
def route_that_did_no_work(record: Record) -> None:
    drop(record, "landing", "spring/listener")


@breaks("observed", needs="stacks")
def route_that_was_never_refused(record: Record) -> None:
    drop(record, "route-refusal", "python/commit")


@breaks("observed", needs="stacks")
def route_that_no_revoke_met(record: Record) -> None:
    live = next(ticket for ticket, (key, epoch) in record.tickets.items() if len(record.covering(key)) == epoch)
    for landing in record.events["landing"]:
        if landing["route"].endswith("spring/send"):
            landing["ticket"] = live


@breaks("observed", needs="stacks")
def observer_whose_stamps_are_stuck(record: Record) -> None:
    for landing in record.events["landing"]:
        if landing["route"].endswith("-socket"):
            landing["at"] = 0


@breaks("refusals", needs="stacks")
def disconnect_that_stopped_another_app(record: Record) -> None:
    call = pick(record, "revoke", lambda each: each["key"].startswith("disconnect"))
    other = ((call["targets"][0]["patient"], "clinic", "labs"), 0)
    ticket = next(ticket for ticket, state in record.tickets.items() if state == other)
    pick(record, "route-refusal").update(reason="REVOKED", tickets=[ticket], at=call["got"])


@breaks("accounted", needs="stacks")
def service_that_never_registered(record: Record) -> None:
    for registry in record.events["registry"]:
        for component in registry["components"]:
            component["name"] = component["name"].replace(".java", ".other")
    landing = pick(record, "landing", lambda each: each["route"].endswith("java/file"))
    i = min(record.sent, key=lambda i: record.accepted[i] - record.sent[i])
    record.events["landing"] += [landing | {"at": at} for at in (record.sent[i] - 1, record.accepted[i])]


@breaks("bundles", needs="stacks")
def row_that_the_bundle_left_out(record: Record) -> None:
    pick(record, "bundle")["requests"][0]["revokes"].pop()


@breaks("bundles", needs="stacks")
def bundle_that_differs_from_a_receipt(record: Record) -> None:
    pick(record, "bundle")["requests"][0]["revokes"][0]["epoch"] += 1


@breaks("bundles", needs="stacks")
def summary_that_stops_too_early(record: Record) -> None:
    summary = pick(record, "bundle")["summary"]
    summary["last_stale"] = summary["first_accepted"]


@breaks("bundles", needs="stacks")
def summary_that_is_wrong_on_who_was_silent(record: Record) -> None:
    silent = pick(record, "bundle")["summary"]["not_heard_from"]
    silent[:] = silent[1:] if silent else [{"component": {"number": 1}, "revokes": 1}]


@breaks("bundles", needs="stacks")
def changed_bundle_that_passes(record: Record) -> None:
    pick(record, "bundle-verified", lambda run: not run["genuine"])["exit"] = 0
