/** A small S3 client: the five requests that the catalog makes, at a fraction of the AWS SDK's CPU. */
package io.waybill.storage.s3;
