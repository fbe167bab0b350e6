"""A PyIceberg catalog for Waybill."""

from waybill.catalog import LoadedTables, WaybillCatalog, WaybillTable
from waybill.events import CursorExpiredError, Event
from waybill.resender import CannotTellError

__all__ = ["CannotTellError", "CursorExpiredError", "Event", "LoadedTables", "WaybillCatalog", "WaybillTable"]
