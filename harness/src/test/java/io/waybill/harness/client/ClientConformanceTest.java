package io.waybill.harness.client;

import io.waybill.client.WaybillCatalog;
import io.waybill.harness.protocol.ConformanceTest;
import org.apache.iceberg.rest.RESTCatalog;

/** Iceberg's own suites again, through our client. */
class ClientConformanceTest extends ConformanceTest {
    @Override
    protected RESTCatalog newCatalog() {
        return new WaybillCatalog();
    }
}
