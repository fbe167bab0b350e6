"""Corrections to PyIceberg's expressions, which it offers no way to override.

They hold for every catalog in the process, so each changes only a wrong result or a crash.
See journal/correcting-pyiceberg.md.
"""

import struct

from pyiceberg.conversions import from_bytes
from pyiceberg.expressions import BooleanExpression, SetPredicate
from pyiceberg.expressions.literals import AboveMax, BelowMin
from pyiceberg.schema import Schema
from pyiceberg.types import DoubleType, LongType


def _bind_set(self: SetPredicate, schema: Schema, case_sensitive: bool = True) -> BooleanExpression:
    """PyIceberg takes a literal that its column cannot hold for the nearest one that it can."""
    term = self.term.bind(schema, case_sensitive)
    literals = (each.to(term.ref().field.field_type) for each in self.literals)
    held = {each for each in literals if not isinstance(each, AboveMax | BelowMin)}
    return self.as_bound(term, held)  # type: ignore


def install() -> None:
    SetPredicate.bind = _bind_set  # type: ignore
    # A bound from before its column was widened has four bytes.
    from_bytes.register(LongType, lambda _, bound: struct.unpack("<i" if len(bound) == 4 else "<q", bound)[0])
    from_bytes.register(DoubleType, lambda _, bound: struct.unpack("<f" if len(bound) == 4 else "<d", bound)[0])
