"""Rewrites the links of an unpacked release that lead to files which only the repository has.

Usage: unlink.py CHECKOUT RELEASE. A link that is dead in both is left for the archive's test to find.
"""

import os
import re
import sys
from functools import partial
from pathlib import Path

LINK = re.compile(r"\[([^\[\]]+)]\((?![a-z]+:)([^)#\s]+)(?:#[^)]*)?\)")


def rewritten(checkout: Path, release: Path, page: Path, link: re.Match[str]) -> str:
    target = os.path.normpath(page.parent.relative_to(release) / link[2])
    if (release / target).exists() or not (checkout / target).exists():
        return link[0]
    return f"{link[1]} (`{target}` in the source repository)"


def main(checkout: Path, release: Path) -> None:
    for page in release.rglob("*.md"):
        page.write_text(LINK.sub(partial(rewritten, checkout, release, page), page.read_text("utf-8")), "utf-8")


main(Path(sys.argv[1]), Path(sys.argv[2]))
