package io.waybill.engines;

class SparkOnBlobServiceTest extends SparkScenario {
    SparkOnBlobServiceTest() {
        super(Site.Backend.BLOB_SERVICE);
    }
}
