package io.waybill.storage.s3;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.NonRetryableException;
import software.amazon.awssdk.core.exception.RetryableException;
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
    private static final Set<String> DELETIONS = Set.of("DeleteObject", "DeleteObjects");
    /** By operation, the element that its reply must have. The SDK takes any other body for an empty result. */
    private static final Map<String, String> RESULTS = Map.of(
            "CreateMultipartUpload", "UploadId",
            "CompleteMultipartUpload", "CompleteMultipartUpload",
            "DeleteObjects", "DeleteResult",
            "ListObjectsV2", "ListBucketResult");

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
        if (reply.isSuccessful() && !hasStoragesHeaders(operation, context)) {
            throw pageInsteadOf(operation);
        }
    }

    private static boolean hasStoragesHeaders(String operation, Context.AfterTransmission context) {
        SdkHttpResponse reply = context.httpResponse();
        Set<String> names = reply.headers().keySet();
        Function<String, @Nullable String> header =
                name -> reply.firstMatchingHeader(name).orElse(null);
        return switch (operation) {
            case "GetObject", "HeadObject" -> StorageReplies.showsFile(names, header);
            case "PutObject", "UploadPart" ->
                StorageReplies.isStorages(names, header)
                        && !(hasContent(context) && StorageReplies.describesEmptyFile(header));
            case "DeleteObject" -> StorageReplies.confirmsDeletion(reply.statusCode(), names, header);
            default -> true;
        };
    }

    @Override
    public Optional<InputStream> modifyHttpResponseContent(
            Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
        String operation = attributes.getAttribute(SdkExecutionAttribute.OPERATION_NAME);
        String element = RESULTS.get(operation);
        if (element == null || !context.httpResponse().isSuccessful()) {
            return context.responseBody();
        }
        try (InputStream in = context.responseBody().orElseGet(InputStream::nullInputStream)) {
            byte[] body = in.readAllBytes();
            if (!StorageReplies.isResult(element, body)) {
                throw pageInsteadOf(operation);
            }
            return Optional.of(new ByteArrayInputStream(body));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** It may pass, and so may an error that S3 itself sends with 200 to the end of an upload. */
    private static RetryableException pageInsteadOf(String operation) {
        return RetryableException.create(
                "The reply to " + operation + " is not storage's result, but an error or a gateway's page");
    }

    private static boolean hasContent(Context.AfterTransmission upload) {
        return upload.requestBody().flatMap(RequestBody::optionalContentLength).orElse(0L) > 0;
    }

    /** A request that storage has denied gets the cause that {@link S3Client} gives it. */
    @Override
    public Throwable modifyException(Context.FailedExecution context, ExecutionAttributes attributes) {
        return context.exception() instanceof AwsServiceException failure && isDenied(failure, attributes)
                ? failure.toBuilder()
                        .cause(new AccessDeniedException("Storage has denied it"))
                        .build()
                : context.exception();
    }

    private static boolean isDenied(AwsServiceException failure, ExecutionAttributes attributes) {
        return "GetObject".equals(attributes.getAttribute(SdkExecutionAttribute.OPERATION_NAME))
                ? StorageReplies.forbidsReading(
                        failure.statusCode(), failure.awsErrorDetails().errorCode())
                : Boolean.TRUE.equals(attributes.getAttribute(ALL_DENIED))
                        && Boolean.FALSE.equals(attributes.getAttribute(ON_ITS_WAY));
    }
}
