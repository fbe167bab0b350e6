/** The waybill command. */
package io.waybill.cli;
