"""False records of erasure."""

from judge.record import Json, Record

from .planting import breaks, pick

REPORT = "erasure-report"


def _stated(record: Record) -> Json:
    def is_stated(read: Json) -> bool:
        return len(set(read["generations"])) == 1 and "statement" in read["report"]["stores"][0]

    return pick(record, REPORT, is_stated)


@breaks("erasure", needs=REPORT)
def statement_that_should_have_been_refused(record: Record) -> None:
    pick(record, "erasure-statement", lambda said: not said["rightful"])["status"] = 200


@breaks("erasure", needs=REPORT)
def statement_that_outlived_a_reset(record: Record) -> None:
    _stated(record)["generations"] = [-1, -1]


@breaks("erasure", needs=REPORT)
def reset_that_did_nothing(record: Record) -> None:
    pick(record, "erasure-reset")["generations"] = [0, 0]


@breaks("erasure", needs=REPORT)
def statements_that_were_lost(record: Record) -> None:
    for read in record.events[REPORT]:
        lake, silent = read["report"]["stores"]
        read["report"]["stores"] = [silent | {"name": lake["name"]}, silent]


@breaks("erasure", needs=REPORT)
def silent_store_that_passed_for_erased(record: Record) -> None:
    pick(record, REPORT)["report"]["stores"][1]["state"] = "erased"


@breaks("erasure", needs=REPORT)
def store_that_was_left_out_of_a_report(record: Record) -> None:
    pick(record, REPORT)["report"]["stores"].pop()


@breaks("erasure", needs=REPORT)
def shortened_report_that_verified(record: Record) -> None:
    pick(record, "erasure-verified", lambda each: not each["genuine"])["exit"] = 0
