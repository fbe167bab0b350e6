/** The routes that a node serves. */
package io.waybill.server.api;
