import re
from collections.abc import Sequence
from typing import TypeAlias

from ._errors import create_error

Segment: TypeAlias = str | int

Coordinate: TypeAlias = str | Sequence[Segment]
"""A path such as "users/8812/orders", or its segments. Each element of a list stays one segment, whatever its text."""

# The escapes of a slash, a dot, a percent sign and the control characters. Other percent signs are ordinary text.
_ESCAPE = re.compile("%(?:2[5EF]|[01][0-9A-F]|7F|[89][0-9A-F])")
_RESERVED_CHARACTER = re.compile(f"[/\\x00-\\x1f\\x7f-\\x9f]|(?={_ESCAPE.pattern})%")


def format_coordinate(coordinate: Coordinate) -> str:
    """Returns the path of `coordinate`. In a list it percent-encodes the text that a segment cannot hold."""
    if isinstance(coordinate, str):
        return coordinate
    if not isinstance(coordinate, list | tuple):
        raise create_error("INVALID_COORDINATE", f"coordinate is {coordinate!r}; expected a str, a list or a tuple")
    return "/".join(map(format_segment, coordinate))


def split_coordinate(path: str) -> list[str]:
    """Returns the segments from which `format_coordinate` has made `path`."""
    return [_ESCAPE.sub(lambda match: chr(int(match[0][1:], 16)), segment) for segment in path.split("/")]


def format_segment(segment: Segment) -> str:
    if isinstance(segment, int) and not isinstance(segment, bool):
        return str(int(segment))
    if not isinstance(segment, str) or not segment:
        raise create_error("INVALID_COORDINATE", f"a segment is {segment!r}; expected a non-empty str or an int")
    if segment in (".", ".."):
        return segment.replace(".", "%2E")
    return _RESERVED_CHARACTER.sub(lambda match: f"%{ord(match[0]):02X}", segment)
