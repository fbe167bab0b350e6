/** A local S3 service for tests, demos and benchmarks. */
package io.waybill.blob;
