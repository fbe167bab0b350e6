"""Filters on which PyIceberg's deletes and scans cannot go wrong."""

import math
from collections.abc import Iterator
from typing import Any

from pyiceberg.expressions import (
    And,
    BooleanExpression,
    BoundReference,
    EqualTo,
    GreaterThan,
    GreaterThanOrEqual,
    In,
    IsNaN,
    IsNull,
    LessThan,
    LessThanOrEqual,
    Not,
    NotEqualTo,
    NotIn,
    NotNaN,
    NotNull,
    Or,
    Reference,
    StartsWith,
    UnboundPredicate,
)
from pyiceberg.schema import Schema
from pyiceberg.types import DoubleType, FloatType


def two_valued(rows: BooleanExpression, schema: Schema, case_sensitive: bool) -> BooleanExpression:
    """A filter that is true where this one is, and false where this one is false or, by SQL's rules, unknown.

    PyIceberg's delete guesses what a filter means for a null or a NaN unless the filter says so. It drops a whole file
    for `!=` if one value is either, and in a file that it rewrites it misjudges rows under `or`. So here each predicate
    says so itself.
    """
    return _spelled_out(rows, schema, case_sensitive, ())


def for_scan(rows: BooleanExpression, schema: Schema, case_sensitive: bool) -> BooleanExpression:
    """A filter that selects the rows that a delete by this one takes.

    A scan never negates it, so the predicates that match no null or NaN anywhere in PyIceberg can stay short.
    """
    plain = (EqualTo, In, LessThan, LessThanOrEqual, GreaterThan, GreaterThanOrEqual, StartsWith)
    return _spelled_out(rows, schema, case_sensitive, plain)


def _spelled_out(
    rows: BooleanExpression, schema: Schema, case_sensitive: bool, plain: tuple[type, ...]
) -> BooleanExpression:
    def spell(part: BooleanExpression, negated: bool) -> BooleanExpression:
        if isinstance(part, Not):
            return spell(part.child, not negated)
        if isinstance(part, And | Or):
            left, right = spell(part.left, negated), spell(part.right, negated)
            return And(left, right) if isinstance(part, And) != negated else Or(left, right)
        test = ~part if negated else part
        if not isinstance(part, UnboundPredicate) or (isinstance(part, plain) and not negated):
            return test
        column = part.term
        takes_null = isinstance(test, IsNull)
        field = column.bind(schema, case_sensitive).ref().field
        if field.required and _has_optional_parent(schema, field.field_id):
            column = _Nullable(str(schema.find_column_name(field.field_id)))
        if isinstance(field.field_type, FloatType | DoubleType):
            takes_nan = isinstance(part, NotEqualTo | NotIn | IsNaN | NotNull) != negated
            numbers = And(NotNaN(term=column), test)
            test = Or(IsNaN(term=column), numbers) if takes_nan else numbers
        return Or(IsNull(term=column), test) if takes_null else And(NotNull(term=column), test)

    return spell(rows, negated=False)


def leaves(rows: BooleanExpression) -> Iterator[BooleanExpression]:
    if isinstance(rows, And | Or):
        yield from leaves(rows.left)
        yield from leaves(rows.right)
    elif isinstance(rows, Not):
        yield from leaves(rows.child)
    else:
        yield rows


def same_as(column: str, value: Any) -> BooleanExpression:
    if value is None:
        return IsNull(term=Reference(column))
    if isinstance(value, float) and math.isnan(value):
        return IsNaN(term=Reference(column))
    return EqualTo(term=Reference(column), value=value)


class _Nullable(Reference):
    """A required member of an optional struct. PyIceberg takes it for never null, and would drop the test for that."""

    def bind(self, schema: Schema, case_sensitive: bool = True) -> BoundReference:
        bound = super().bind(schema, case_sensitive)
        return BoundReference(bound.field.model_copy(update={"required": False}), bound.accessor)


def _has_optional_parent(schema: Schema, field_id: int) -> bool:
    parent = schema._lazy_id_to_parent.get(field_id)
    return parent is not None and (schema.find_field(parent).optional or _has_optional_parent(schema, parent))
