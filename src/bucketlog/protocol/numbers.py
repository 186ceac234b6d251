"""JSON's numbers, which may have more digits than a float, and their exact sums."""

import math
import operator
from collections.abc import Callable
from decimal import Context, Decimal, Inexact, InvalidOperation, localcontext
from typing import Any, Final, Self, SupportsFloat

import msgspec

from bucketlog.protocol.records import MAX_NUMBER_BYTES

_SURE_DIGITS: Final = 15  # a float keeps this many


def _comparison(compare: Callable[[Any, Any], bool]) -> Callable[["ExactFloat", object], Any]:
    def method(self: "ExactFloat", other: object) -> Any:
        if not isinstance(other, int | float | Decimal):
            return NotImplemented
        exact = _decimal(other)
        return compare(0.0, math.nan) if exact.is_nan() else compare(self.decimal, exact)

    return method


class ExactFloat(float):
    """A stored number with more digits than a float holds. It serves as a float, and remembers the rest.

    It prints, compares, adds, subtracts and is written back exactly. For other arithmetic, use `decimal`.
    """

    __slots__ = ("decimal",)
    decimal: Decimal

    def __new__(cls, number: str | SupportsFloat) -> Self:
        """`statistics` makes its result from a `Fraction`."""
        self = super().__new__(cls, number)
        self.decimal = Decimal(number if isinstance(number, str | int | float | Decimal) else repr(float(number)))
        return self

    def __repr__(self) -> str:
        text = str(self.decimal)
        return f"{text}.0" if text.lstrip("-").isdigit() else text

    def __format__(self, spec: str) -> str:
        return format(self.decimal, spec) if spec else repr(self)

    def __int__(self) -> int:
        return int(self.decimal)

    __trunc__ = __int__

    def __floor__(self) -> int:
        return math.floor(self.decimal)

    def __ceil__(self) -> int:
        return math.ceil(self.decimal)

    def __round__(self, places: Any = None) -> Any:
        if places is None:
            return round(self.decimal)
        _, digits, exponent = self.decimal.as_tuple()
        with localcontext(Context(len(digits))):
            return self if -places <= exponent else ExactFloat(round(self.decimal, places))

    def is_integer(self) -> bool:
        return self.decimal == self.decimal.to_integral_value()

    def __reduce__(self) -> tuple[type[Self], tuple[Decimal]]:
        return type(self), (self.decimal,)

    def __hash__(self) -> int:
        return hash(self.decimal)

    __eq__, __ne__ = _comparison(operator.eq), _comparison(operator.ne)
    __lt__, __le__ = _comparison(operator.lt), _comparison(operator.le)
    __gt__, __ge__ = _comparison(operator.gt), _comparison(operator.ge)

    def __neg__(self) -> "ExactFloat":
        return ExactFloat(self.decimal.copy_negate())

    def __pos__(self) -> "ExactFloat":
        return self

    def __abs__(self) -> "ExactFloat":
        return ExactFloat(self.decimal.copy_abs())

    def __add__(self, other: float | Decimal) -> float:
        if not isinstance(other, int | float | Decimal):
            return NotImplemented
        return _sum(self.decimal, _decimal(other))

    __radd__ = __add__

    def __sub__(self, other: float | Decimal) -> float:
        return -(-self + other)

    def __rsub__(self, other: float | Decimal) -> float:
        return -self + other


def fits_a_float(number: Decimal) -> bool:
    """Whether the nearest float is written as the same number."""
    return Decimal(repr(float(number))) == number


def read_fraction(text: str) -> float:
    """A number with a point or an exponent. It is a plain float if writing that back would give the same number."""
    if len(text) > MAX_NUMBER_BYTES:
        raise ValueError(f"a number has over {MAX_NUMBER_BYTES:,} characters")
    return _fraction(text)


def _read_stored_fraction(text: str) -> float:
    try:
        return _fraction(text)
    except ValueError:  # an exponent of 19 digits, which no arithmetic can tell from 0
        return float(text)


def _fraction(text: str) -> float:
    number = float(text)
    if (len(text) <= _SURE_DIGITS and 1e-300 < abs(number) < 1e300) or repr(number) == text:
        return number
    if math.isinf(number):  # the quick decoder could not read it back
        raise ValueError("Number out of range")
    try:
        return number if Decimal(text) == _decimal(number) else ExactFloat(text)
    except InvalidOperation:
        raise ValueError("Number out of range") from None


decode_exactly = msgspec.json.Decoder(float_hook=read_fraction).decode
decode_stored = msgspec.json.Decoder(float_hook=_read_stored_fraction).decode


def add_numbers(value: bytes, amount: bytes) -> bytes | None:
    """The exact sum as JSON, or None unless both are numbers and the sum can be stored."""
    try:
        left, right = decode_exactly(value), decode_exactly(amount)
        if not (_is_number(left) and _is_number(right)):
            return None
        total = left + right if type(left) is type(right) is int else _sum(_decimal(left), _decimal(right))
        text = repr(total).encode()
    except (ValueError, ArithmeticError, RecursionError):
        return None
    return text if len(text) <= MAX_NUMBER_BYTES and abs(total) != math.inf else None


def compare_numbers(value: bytes, bound: bytes) -> int | None:
    """The sign of the exact difference, or None unless both are numbers."""
    try:
        left, right = decode_exactly(value), decode_exactly(bound)
    except (ValueError, ArithmeticError, RecursionError):
        return None
    return int(_decimal(left).compare(_decimal(right))) if _is_number(left) and _is_number(right) else None


def _is_number(value: object) -> bool:
    return isinstance(value, int | float) and not isinstance(value, bool)


def _decimal(number: float | Decimal) -> Decimal:
    """A float stands for the digits that it is written with: 0.1 is a tenth."""
    if isinstance(number, ExactFloat):
        return number.decimal
    return Decimal(float.__repr__(number) if isinstance(number, float) else number)


def _sum(left: Decimal, right: Decimal) -> float:
    total = Context(prec=MAX_NUMBER_BYTES, traps=[Inexact]).add(left, right)
    number = float(total)
    return number if not math.isfinite(number) or _decimal(number) == total else ExactFloat(total)
