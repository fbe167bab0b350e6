package io.waybill.blob;

/** A refusal, with the status and code that S3 gives it. */
final class S3Error extends RuntimeException {
    private static final long serialVersionUID = 1;

    final int status;
    final String code;

    S3Error(int status, String code, String message) {
        super(message, null, false, false);
        this.status = status;
        this.code = code;
    }

    static S3Error invalid(String message) {
        return new S3Error(400, "InvalidArgument", message);
    }

    static S3Error tooLarge(long limit) {
        return new S3Error(400, "EntityTooLarge", "The limit is %d bytes".formatted(limit));
    }

    static S3Error slowDown(String message) {
        return new S3Error(503, "SlowDown", message);
    }

    static S3Error notImplemented(String what) {
        return new S3Error(501, "NotImplemented", "This service does not support " + what);
    }

    Reply toReply() {
        return new Xml("Error")
                .add("Code", code)
                .add("Message", String.valueOf(getMessage()))
                .toReply(status);
    }
}
