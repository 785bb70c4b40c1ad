"""JSON whose numbers keep every digit."""

import json
import re
import uuid
from decimal import Decimal
from typing import Any

from ._errors import create_error

# Prefixes a Decimal while it passes through the encoder as a string. It never leaves the process.
_MARKER = uuid.uuid4().hex
_MARKED_STRING = re.compile(f'"{_MARKER}([^"]+)"')

# A literal of this length without an exponent has at most 15 digits, which always fit a float.
_MAX_SHORT_LENGTH = 16


def _parse_fraction(literal: str) -> float | Decimal:
    value = float(literal)
    if len(literal) <= _MAX_SHORT_LENGTH and "e" not in literal and "E" not in literal:
        return value
    try:
        exact_value = Decimal(literal)
    except ArithmeticError as error:
        raise create_error("INVALID_DOCUMENT", "a number has an exponent beyond the range of Decimal") from error
    return value if Decimal(repr(value)) == exact_value else exact_value


def _parse_integer(literal: str) -> int | Decimal:
    try:
        return int(literal)
    except ValueError:
        return Decimal(literal)


def _mark_decimal(value: object) -> str:
    if not isinstance(value, Decimal) or not value.is_finite():
        raise TypeError(f"a value of type {type(value).__name__} has no JSON form")
    return f"{_MARKER}{value}"


_DECODER = json.JSONDecoder(parse_float=_parse_fraction)
_LONG_INTEGER_DECODER = json.JSONDecoder(parse_float=_parse_fraction, parse_int=_parse_integer)
_ENCODER = json.JSONEncoder(ensure_ascii=False, allow_nan=False, separators=(",", ":"), default=_mark_decimal)


def parse_json(text: str) -> Any:
    """Like `json.loads`, but a number that a `float` would change becomes a `Decimal`."""
    try:
        return _DECODER.decode(text)
    except ValueError:
        # int() refuses more than 4,300 digits, because its time is quadratic.
        return _LONG_INTEGER_DECODER.decode(text)


def format_json(value: object) -> str:
    """The inverse of `parse_json`."""
    try:
        text = _ENCODER.encode(value)
    except (TypeError, ValueError, RecursionError) as error:
        raise create_error("INVALID_DOCUMENT", str(error)) from error
    return _MARKED_STRING.sub(r"\1", text)
