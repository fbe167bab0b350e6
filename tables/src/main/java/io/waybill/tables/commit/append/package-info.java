/** The append endpoint, for which the catalog reads data files from JSON and writes the manifests itself. */
package io.waybill.tables.commit.append;
