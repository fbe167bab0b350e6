"""A PyIceberg catalog for Waybill."""

from waybill.catalog import WaybillCatalog, WaybillTable

__all__ = ["WaybillCatalog", "WaybillTable"]
