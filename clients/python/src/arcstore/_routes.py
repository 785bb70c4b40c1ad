import bisect
import re
from collections.abc import Sequence

import xxhash

from . import _openapi
from ._backoff import RANDOM

_DEFAULT_ROOT_DEPTH = 2
_NUMERIC_SEGMENT = re.compile("[0-9]{1,20}")


class RouteTable:
    """The nodes that own each root. It is only a hint: a node refuses or forwards a call that is not its own."""

    def __init__(self, table: _openapi.RouteTable, urls: list[str]) -> None:
        """`urls` has the normalized form of each of the table's URLs."""
        self._root_depths = {rule["first_segment"]: rule["depth"] for rule in table["root_depths"]}
        self._starts = [route["start"] for route in table["routes"]]
        self._routes = [([urls[index] for index in route["owners"]], route["is_split"]) for route in table["routes"]]

    def compute_hash(self, coordinate: str) -> int:
        """Returns the first 32 bits of the hash of the root of `coordinate`."""
        segments = coordinate.split("/")
        root = segments[: self._root_depths.get(segments[0], _DEFAULT_ROOT_DEPTH)]
        return xxhash.xxh3_64_intdigest("".join(map(_encode_segment, root)).encode(errors="replace")) >> 32

    def find_owners(self, root_hash: int) -> Sequence[str]:
        """Returns the owners in the order of preference."""
        owners, is_split = self._routes[max(0, bisect.bisect_right(self._starts, root_hash) - 1)]
        return RANDOM.sample(owners, len(owners)) if is_split else owners


def _encode_segment(segment: str) -> str:
    """See "Positions" in docs/internals/formats.md."""
    if not _NUMERIC_SEGMENT.fullmatch(segment):
        return f" {segment}\0"
    digits = segment.lstrip("0")
    return f"{1 + len(digits):c}{digits}{len(segment) - len(digits):c}"
