"""A plan has a line for each step: SECOND WHO ACTION [WORD...]. Text after '#' is a comment.

WHO is a shell pattern for machines' names, or 'leader'. Steps that no machine can do to itself,
such as a split, are for 'outside'. Each action is a method of the machine, with '-' for '_'.
The steps for 'recorder' are listed in recorder/__main__.py. Two of them only inform the judge:
'upgraded', and 'expect-calm SECONDS [HOST...]', in which no bystander but those hosts may suffer.
"""

from fnmatch import fnmatchcase
from pathlib import Path
from typing import NamedTuple

LEADER = "leader"
RECORDER = "recorder"


class Step(NamedTuple):
    second: float
    who: str
    action: str
    words: list[str]

    def is_for(self, name: str, is_log_node: bool) -> bool:
        return is_log_node if self.who == LEADER else fnmatchcase(name, self.who)


def read(file: Path) -> list[Step]:
    steps = []
    for number, line in enumerate(file.read_text().splitlines(), 1):
        match line.partition("#")[0].split():
            case []:
                pass
            case [second, who, action, *words] if second.replace(".", "", 1).isdigit():
                steps.append(Step(float(second), who, action, words))
            case _:
                raise SystemExit(f"{file}:{number}: expected SECOND WHO ACTION")
    return sorted(steps, key=lambda step: step.second)
