/** Holds requests to their quotas, and lets admins set those. */
package io.waybill.server.quotas;
