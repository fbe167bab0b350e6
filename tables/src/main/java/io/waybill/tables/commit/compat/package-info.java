/** What the catalog does to make up for the habits of stock client libraries. */
package io.waybill.tables.commit.compat;
