# Python's filters cut a time to its day

- **Found by** a model, as a tester: deleting `day >= 9 January 12:00` took 9 January. The [earlier fix](python-filters-bind-other-numbers.md) knew of it, and left it.
- **The search for its kind.** I read `literal()` and every `to` in PyIceberg 0.11.1's `literals.py`, and wrote a case for each conversion that can lose something. Of 20 such cases, 15 failed.

| Literal and column | Was | Now |
| --- | --- | --- |
| A `datetime` with a time of day, or midnight in another zone, and a `date` | Cut to its day in UTC | Raises |
| A timestamp with nanoseconds, as pandas has | Cut while the expression is built | Raises |
| A time or a text with a zone, or a text with nanoseconds, and a `time` | Cut | Raises |
| 16,777,217 and a `float`; 2^53 + 1 and a `double` | Rounded, whatever the operator | Compared exactly |
| 1e-50 and a `float`; `'1e400'` and either | Zero; infinity | Compared exactly |
| A text with a time and a `date`; a text with nanoseconds and a timestamp | Raised already | The same |

- **The rule:** a number is compared as written, by moving the operator. A time that would lose a part raises.
- **Not chosen: comparing a date as its midnight,** as SQL does. It is three lines, but a retention job's `day < now` would then delete today's rows, where it kept them before, and say nothing.
- **Not chosen: checking times only where they bind.** Nanoseconds and zones are gone by then. So the four conversions are replaced inside PyIceberg's `literals` module, which leaves partition transforms alone.
- **Not chosen: exact fractions.** `kg = 0.1` would match no `float` or `double`. A fraction still means the nearest value, as in Iceberg's Java library and as the manual says.
- **Left:** a `datetime` without a zone counts as UTC against `timestamptz`, and one with a zone is converted to UTC against `timestamp`. Neither loses a part.
- **Tests:** `test_no_time_is_cut_to_fit_its_column`, `test_only_a_fractions_last_digits_are_rounded`.
