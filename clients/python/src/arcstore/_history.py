import re
from collections.abc import Sequence

_MAX_HEADER_LENGTH = 8000
_MAX_CLUSTER_ENTRIES = 4
_MAX_ARC_ENTRIES = 50_000
_BUCKET_BITS = 12
_HASH_RANGE = re.compile("([0-9a-f]{4})-([0-9a-f]{4})")


class History:
    """What nodes have shown this client, in the header `Arcstore-History`.

    A node refuses a request that has seen more than its disk holds. Of the entries `NAME=VALUE` with one name, the
    greatest counts. A name starts with `*`, or with the range of the 16-bit root hashes that it concerns.

    It has no lock, which a forked child could inherit in its held state. A race can keep the lesser of two entries.
    """

    def __init__(self) -> None:
        self._cluster_entries: dict[str, str] = {}
        self._arc_entries: dict[str, str] = {}
        self._names_by_bucket: dict[int, list[str]] = {}

    def is_empty(self) -> bool:
        return not self._cluster_entries

    def record_header(self, header: str) -> None:
        for entry in header.split(","):
            name = entry.partition("=")[0]
            if name.startswith("*"):
                self._cluster_entries[name] = max(entry, self._cluster_entries.get(name, ""))
                for old_name in list(self._cluster_entries)[:-_MAX_CLUSTER_ENTRIES]:
                    self._cluster_entries.pop(old_name, None)
            elif name in self._arc_entries or self._add_name(name):
                self._arc_entries[name] = max(entry, self._arc_entries.get(name, ""))

    def format_header(self, root_hashes: Sequence[int] | None) -> str:
        """Returns the entries for the roots with these 32-bit hashes, or for any. The latest ones have priority."""
        header = ",".join(list(self._cluster_entries.values()))
        if root_hashes is None:
            names = list(self._arc_entries)
        else:
            buckets = self._names_by_bucket
            names = [name for root_hash in root_hashes for name in buckets.get(root_hash >> (32 - _BUCKET_BITS), ())]
        for name in dict.fromkeys(reversed(names)):
            entry = self._arc_entries.get(name, "")
            if len(header) + len(entry) >= _MAX_HEADER_LENGTH:
                break
            if entry:
                header += "," + entry
        return header

    def _add_name(self, name: str) -> bool:
        """Returns whether `name` has a range."""
        hash_range = _HASH_RANGE.match(name)
        if hash_range is None:
            return False
        if len(self._arc_entries) >= _MAX_ARC_ENTRIES:
            self._arc_entries, self._names_by_bucket = {}, {}
        first_bucket, last_bucket = (int(bound, 16) >> (16 - _BUCKET_BITS) for bound in hash_range.groups())
        for bucket in range(first_bucket, last_bucket + 1):
            self._names_by_bucket.setdefault(bucket, []).append(name)
        return True
