"""How a filter's literals bind to their columns, on the terms of `corrections`.

PyIceberg swaps a number that a column cannot hold for one nearby and keeps the operator, or drops the test and so takes
nulls too. Here a bound literal is always a value of its column, and the operator makes up for the difference.
Partitions, bounds and rows are all judged by bound filters, so they agree.

PyIceberg also cuts from a time whatever its literal or column lacks. That raises here, since no operator makes up for
it: whoever writes `day < now` may or may not mean today.
"""

import re
import struct
import sys
from datetime import datetime, time, timedelta
from decimal import MAX_PREC, ROUND_DOWN, Context, Decimal
from typing import Any, NamedTuple

from pyiceberg import expressions as e
from pyiceberg.expressions import literals
from pyiceberg.expressions.literals import (
    DecimalLiteral,
    DoubleLiteral,
    FloatLiteral,
    Literal,
    LongLiteral,
    StringLiteral,
    literal,
)
from pyiceberg.schema import Schema
from pyiceberg.types import DecimalType, DoubleType, FloatType, IcebergType, IntegerType, LongType
from pyiceberg.utils.datetime import datetime_to_micros, micros_to_days, micros_to_timestamp, time_to_micros

_NUMBERS = (DecimalLiteral, DoubleLiteral, FloatLiteral, LongLiteral, StringLiteral)


class _Neighbour(NamedTuple):
    """A value of a column, with no other between it and a literal."""

    value: Literal[Any]
    # The sign of the literal less the value.
    side: int


class _OfDouble(DoubleLiteral):
    """Bound to a `double`. It is bound again for a file from before the column was widened, and keeps its value."""


def bind_comparison(test: e.LiteralPredicate, schema: Schema, case_sensitive: bool = True) -> e.BooleanExpression:
    column = test.term.bind(schema, case_sensitive)
    value, side = _neighbour(test.literal, column.ref().field.field_type)
    if side == 0:
        return test.as_bound(column, value)  # type: ignore
    if isinstance(test, e.LessThan | e.LessThanOrEqual):
        return (e.BoundLessThanOrEqual if side > 0 else e.BoundLessThan)(term=column, literal=value)
    if isinstance(test, e.GreaterThan | e.GreaterThanOrEqual):
        return (e.BoundGreaterThan if side > 0 else e.BoundGreaterThanOrEqual)(term=column, literal=value)
    return _for_every_value(isinstance(test, e.NotEqualTo), column, value)


def bind_set(test: e.SetPredicate, schema: Schema, case_sensitive: bool = True) -> e.BooleanExpression:
    column = test.term.bind(schema, case_sensitive)
    near = [_neighbour(each, column.ref().field.field_type) for each in test.literals]
    if held := {value for value, side in near if side == 0}:
        return test.as_bound(column, held)  # type: ignore
    return _for_every_value(isinstance(test, e.NotIn), column, near[0].value)


def as_float(number: float) -> float:
    """The nearest that 32 bits hold."""
    return float(struct.unpack("<f", struct.pack("<f", number))[0])


def _for_every_value(truth: bool, column: e.BoundTerm, any_value: Literal[Any]) -> e.BooleanExpression:
    """Unlike a constant, this is unknown for a null."""
    equal = e.BoundEqualTo(term=column, literal=any_value)
    return e.Or(equal, ~equal) if truth else e.And(equal, ~equal)


def _neighbour(given: Literal[Any], kind: IcebergType) -> _Neighbour:
    if isinstance(kind, FloatType | DoubleType):
        return _floating_neighbour(given, kind)
    if isinstance(kind, DecimalType) and isinstance(given, _NUMBERS):
        # Not cut to the precision, which a truncated partition's value may exceed.
        exact, step = Decimal(str(given.value)), Decimal(1).scaleb(-kind.scale)
        return _beside(exact, literal(exact.quantize(step, ROUND_DOWN, Context(MAX_PREC))))
    near = given.to(kind)
    if not isinstance(kind, IntegerType | LongType):
        return _Neighbour(near, 0)
    exact = Decimal(str(given.value))
    # Not PyIceberg's, which takes a quoted number through a double and loses its last digits.
    return _beside(exact, literal(min(max(int(exact), kind.min), kind.max)))


def _floating_neighbour(given: Literal[Any], kind: FloatType | DoubleType) -> _Neighbour:
    number, exact = given.to(DoubleType()).value, Decimal(given.value)
    greatest = kind.max if isinstance(kind, FloatType) else sys.float_info.max
    within = number if exact.is_infinite() else min(max(number, -greatest), greatest)
    near = FloatLiteral(as_float(within)) if isinstance(kind, FloatType) else _OfDouble(within)
    # Whoever compares a `float` with 0.1 means the 0.1 that it holds. Nobody means another whole number, or zero.
    is_whole = Decimal(str(given.value)).as_tuple().exponent == 0
    is_exact = is_whole or isinstance(given, _OfDouble) or within != number or near.value == 0
    return _beside(exact if is_exact else near.value, near)


def _beside(meant: float | Decimal, near: Literal[Any]) -> _Neighbour:
    return _Neighbour(near, (meant > near.value) - (meant < near.value))


def refuse_cut_times() -> None:
    """Replaces the conversions that lose part of a time, where literals call them and nowhere else."""
    vars(literals).update(
        micros_to_days=_whole_days,
        datetime_to_micros=_whole_micros,
        time_to_micros=_micros_of_time,
        time_str_to_micros=_micros_of_text,
    )


def _whole_days(micros: int) -> int:
    if timedelta(microseconds=micros) % timedelta(days=1):
        raise ValueError(f"A date column cannot hold the time of day in {micros_to_timestamp(micros)}. Give a date")
    return micros_to_days(micros)


def _whole_micros(moment: datetime) -> int:
    if getattr(moment, "nanosecond", 0):  # Those of pandas have them.
        raise ValueError(f"A filter cannot hold the nanoseconds in {moment}. Round it to microseconds")
    return datetime_to_micros(moment)


def _micros_of_time(moment: time) -> int:
    if moment.tzinfo is not None and moment.utcoffset() != timedelta():
        raise ValueError(f"A time column cannot hold the zone of {moment!r}. Give a time without one")
    return time_to_micros(moment)


def _micros_of_text(text: str) -> int:
    if re.search(r"[.,]\d{6}0*[1-9]", text):
        raise ValueError(f"A time column cannot hold the nanoseconds in {text}. Round it to microseconds")
    return _micros_of_time(time.fromisoformat(text))
