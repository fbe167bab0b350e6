"""A PyIceberg catalog for Waybill."""

from waybill.catalog import WaybillCatalog, WaybillTable
from waybill.resender import CannotTellError

__all__ = ["CannotTellError", "WaybillCatalog", "WaybillTable"]
