/** {@code waybill demo}: unmodified Iceberg clients share tables through lost replies and the leader's death. */
package io.waybill.harness.demo;
