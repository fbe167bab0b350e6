/** Runs the checks that a writer sent with its snapshot, so that an overwrite or a row delta can land on a newer head. */
package io.waybill.tables.commit.validation;
