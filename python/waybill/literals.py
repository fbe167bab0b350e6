"""How a filter's literals bind to their columns, on the terms of `corrections`.

PyIceberg swaps a number that a column cannot hold for one nearby and keeps the operator, or drops the test and so takes
nulls too. Here a bound literal is always a value of its column, and the operator makes up for the difference.
Partitions, bounds and rows are all judged by bound filters, so they agree.
"""

import math
import struct
from decimal import MAX_PREC, ROUND_DOWN, Context, Decimal
from typing import Any, NamedTuple

from pyiceberg import expressions as e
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
    if isinstance(kind, DoubleType):
        return _Neighbour(_OfDouble(given.to(kind).value), 0)
    if isinstance(kind, FloatType):
        number = given.to(DoubleType()).value
        within = number if math.isinf(number) else min(max(number, kind.min), kind.max)
        # Whoever compares a `float` with 0.1 means the 0.1 that it holds.
        meant = as_float(number) if within == number and not isinstance(given, _OfDouble) else number
        return _beside(meant, FloatLiteral(as_float(within)))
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


def _beside(meant: float | Decimal, near: Literal[Any]) -> _Neighbour:
    return _Neighbour(near, (meant > near.value) - (meant < near.value))
