/** Gives engines access to one table's files at a time, so that they need no keys to the bucket. */
package io.waybill.server.credentials;
