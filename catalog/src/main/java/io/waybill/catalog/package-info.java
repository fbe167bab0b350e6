/** The commit path: keys, table owners, pipelining and turns. */
package io.waybill.catalog;
