"""A PyIceberg catalog for Waybill."""

from importlib.util import find_spec

from waybill import corrections, scan_corrections
from waybill.catalog import LoadedTables, WaybillCatalog, WaybillTable
from waybill.events import CursorExpiredError, Event
from waybill.resender import CannotTellError

__all__ = ["CannotTellError", "CursorExpiredError", "Event", "LoadedTables", "WaybillCatalog", "WaybillTable"]

corrections.install()
scan_corrections.install()
if find_spec("pyarrow"):
    from waybill import arrow_corrections

    arrow_corrections.install()
