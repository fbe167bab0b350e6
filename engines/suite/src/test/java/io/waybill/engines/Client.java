package io.waybill.engines;

/** Which catalog client an engine uses. */
enum Client {
    STOCK,
    WAYBILL
}
