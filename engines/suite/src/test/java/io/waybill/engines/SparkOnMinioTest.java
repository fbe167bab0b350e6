package io.waybill.engines;

class SparkOnMinioTest extends SparkScenario {
    SparkOnMinioTest() {
        super(Site.Backend.MINIO);
    }
}
