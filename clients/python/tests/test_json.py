import itertools
from decimal import Decimal

import pytest

from arcstore import InvalidRequestError, format_coordinate, format_json, parse_json, split_coordinate


@pytest.mark.parametrize(
    ("literal", "expected"),
    [
        ("12.95", 12.95),
        ("0.30000000000000004", 0.30000000000000004),
        ("1.2345678901234568E10", 12345678901.234568),
        ("1.50000000000000000000", 1.5),
        ("9007199254740993", 9007199254740993),
        ("9007199254740993.0", Decimal("9007199254740993.0")),
        ("9.000000000000001", Decimal("9.000000000000001")),
        ("1e309", Decimal("1e309")),
        ("-1E-400", Decimal("-1e-400")),
        pytest.param("7" * 5000, Decimal("7" * 5000), id="5000_digits"),
    ],
)
def test_number_has_the_first_type_that_keeps_its_value(literal: str, expected: object) -> None:
    for text in (literal, f'{{"a":\n{literal}}}', f"[1, {literal}]"):
        parsed = parse_json(text)
        value = parsed["a"] if isinstance(parsed, dict) else parsed[1] if isinstance(parsed, list) else parsed
        assert (type(value), value) == (type(expected), expected)
    assert Decimal(format_json(expected)) == Decimal(literal)


def test_exponent_beyond_decimal_is_reported() -> None:
    with pytest.raises(InvalidRequestError, match=r"INVALID_DOCUMENT.*exponent"):
        parse_json("1e9999999999999999999")


@pytest.mark.parametrize("value", [float("nan"), float("inf"), Decimal("NaN"), {1}, b"bytes"])
def test_value_without_a_json_form_is_refused(value: object) -> None:
    with pytest.raises(InvalidRequestError, match="INVALID_DOCUMENT"):
        format_json({"value": value})


def test_split_coordinate_inverts_format_coordinate() -> None:
    segments = ["".join(text) for size in range(1, 5) for text in itertools.product("%25FE/.\n", repeat=size)]
    assert split_coordinate(format_coordinate(segments)) == segments
