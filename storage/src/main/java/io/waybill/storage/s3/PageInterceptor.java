package io.waybill.storage.s3;

import java.nio.file.AccessDeniedException;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.NonRetryableException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkServiceException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.interceptor.SdkExecutionAttribute;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.SdkHttpResponse;

/**
 * Holds the AWS SDK's S3 clients, and so Iceberg's S3FileIO, to {@link StorageReplies}. The SDK finds it through a resource
 * in the server's jar.
 */
public final class PageInterceptor implements ExecutionInterceptor {
    private static final Set<String> READS = Set.of("GetObject", "HeadObject");
    private static final Set<String> WRITES = Set.of("PutObject", "UploadPart");
    private static final Set<String> DELETIONS = Set.of("DeleteObject", "DeleteObjects");
    private static final ExecutionAttribute<Boolean> ON_ITS_WAY = new ExecutionAttribute<>("WaybillOnItsWay");
    private static final ExecutionAttribute<Boolean> ALL_DENIED = new ExecutionAttribute<>("WaybillAllDenied");

    /** A deletion that may yet reach storage is not sent again, as in {@link S3Client}. */
    @Override
    public void beforeTransmission(Context.BeforeTransmission context, ExecutionAttributes attributes) {
        if (Boolean.TRUE.equals(attributes.getAttribute(ON_ITS_WAY))) {
            throw NonRetryableException.create("Storage did not answer a deletion");
        }
        attributes.putAttribute(
                ON_ITS_WAY, DELETIONS.contains(attributes.getAttribute(SdkExecutionAttribute.OPERATION_NAME)));
    }

    @Override
    public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
        SdkHttpResponse reply = context.httpResponse();
        String operation = attributes.getAttribute(SdkExecutionAttribute.OPERATION_NAME);
        if (StorageReplies.isTurnedAway(reply.statusCode())) {
            attributes.putAttribute(ON_ITS_WAY, false);
        }
        attributes.putAttribute(
                ALL_DENIED,
                "DeleteObject".equals(operation)
                        && StorageReplies.isDenial(reply.statusCode())
                        && !Boolean.FALSE.equals(attributes.getAttribute(ALL_DENIED)));
        boolean reads = READS.contains(operation);
        if (!reply.isSuccessful() || !(reads || WRITES.contains(operation))) {
            return;
        }
        Function<String, @Nullable String> header =
                name -> reply.firstMatchingHeader(name).orElse(null);
        if (!StorageReplies.isStorages(reply.headers().keySet(), header)
                || (reads
                        ? StorageReplies.isWebPage(header)
                        : hasContent(context) && StorageReplies.describesEmptyFile(header))) {
            throw SdkClientException.create("The reply to " + operation + " is not storage's, but a gateway's page");
        }
    }

    private static boolean hasContent(Context.AfterTransmission upload) {
        return upload.requestBody().flatMap(RequestBody::optionalContentLength).orElse(0L) > 0;
    }

    /** A deletion of which every try was refused gets the cause that {@link S3Client} gives it. */
    @Override
    public Throwable modifyException(Context.FailedExecution context, ExecutionAttributes attributes) {
        return Boolean.TRUE.equals(attributes.getAttribute(ALL_DENIED))
                        && Boolean.FALSE.equals(attributes.getAttribute(ON_ITS_WAY))
                        && context.exception() instanceof SdkServiceException failure
                ? failure.toBuilder()
                        .cause(new AccessDeniedException("Every try was refused"))
                        .build()
                : context.exception();
    }
}
