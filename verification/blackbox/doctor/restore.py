"""Restores that lose a receipt, or bring access back."""

from judge.effects import host_of
from judge.record import Record

from .planting import breaks, pick

RESTORED = "restored-history"


@breaks("restore", needs=RESTORED)
def receipt_that_the_backup_lacks(record: Record) -> None:
    del pick(record, RESTORED)["receipts"][0]


@breaks("restore", needs=RESTORED)
def second_receipt_under_one_id(record: Record) -> None:
    pick(record, RESTORED)["receipts"][-1][1] = "another"


@breaks("restore", needs=RESTORED)
def id_that_the_lost_cluster_had_given(record: Record) -> None:
    pick(record, "restored-revoke")["first"] = max(record.receipts)


@breaks("restore", needs=RESTORED)
def restored_receipt_that_fails_to_verify(record: Record) -> None:
    pick(record, "restored-verified")["exit"] = 1


@breaks("restore", needs=RESTORED)
def grant_that_is_live_again(record: Record) -> None:
    pick(record, "restored-lookups")["states"][0]["ticket"] = next(iter(record.tickets))


@breaks("restore", needs=RESTORED)
def delayed_grant_that_wins_after_a_restore(record: Record) -> None:
    pick(record, "restored-replay")["granted"] = True


@breaks("restore", needs=RESTORED)
def former_token_that_works(record: Record) -> None:
    pick(record, "restored-token")["status"] = 200


@breaks("restore", needs=RESTORED)
def former_ticket_that_works(record: Record) -> None:
    pick(record, "restored-effect")["ticket"] = next(iter(record.tickets))


@breaks("stopped", needs=RESTORED)
def revoke_that_the_restored_cluster_ignores(record: Record) -> None:
    pick(record, "restored-effect")["at"] = pick(record, "restored-revoke")["got"] + 1


@breaks("restore", needs=RESTORED)
def host_that_stays_out_after_a_restore(record: Record) -> None:
    host, effects = host_of(pick(record, "restored-effect")), record.events["restored-effect"]
    record.events["restored-effect"] = [each for each in effects if host_of(each) != host]
