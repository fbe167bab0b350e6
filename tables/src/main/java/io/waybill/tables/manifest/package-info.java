/** Manifests and manifest lists. */
package io.waybill.tables.manifest;
