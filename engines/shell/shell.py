"""Runs Python for the tests as Shell.java runs SQL. What a statement prints is its rows."""

import contextlib
import io
import sys
import traceback

names: dict[str, object] = {}
while statement := "".join(iter(lambda: sys.stdin.read(1).strip("\0"), "")):
    try:
        with contextlib.redirect_stdout(io.StringIO()) as rows:
            exec(statement, names)
        reply = "+" + rows.getvalue()
    except Exception:
        reply = traceback.format_exc()
    print(reply, end="\0", flush=True)
