/** Durable objects by name, packed into segment files. Knows nothing of HTTP or S3. */
package io.waybill.blob.store;
