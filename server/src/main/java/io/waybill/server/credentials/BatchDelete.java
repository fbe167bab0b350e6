package io.waybill.server.credentials;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.xml.XmlEscapers;
import io.waybill.catalog.Reply;
import io.waybill.ledger.UnavailableException;
import io.waybill.server.http.Threads;
import io.waybill.tables.Refusal;
import io.waybill.tables.files.Parallel;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/**
 * Serves S3's {@code DeleteObjects} for one table. Its keys are in its body, which MinIO does not compare with the
 * signature, so a signed one could delete any file of the bucket. The signer sends the engine here instead.
 */
record BatchDelete(Consumer<String> deleteFile) {
    private static final int MAX_KEYS = 1000;

    /** Blocks. As in S3, a key that is denied is reported in the reply, and does not keep the others from being deleted. */
    Reply serve(Permit permit, String bucket, byte[] body) {
        List<String> allowed = new ArrayList<>();
        StringBuilder xml = new StringBuilder("<DeleteResult xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\">");
        for (String key : Refusal.ifInvalid(() -> keysIn(body))) {
            String location = "s3://" + bucket + "/" + key;
            String element = "<Key>" + XmlEscapers.xmlContentEscaper().escape(key) + "</Key>";
            if (permit.allows(Permit.Action.DELETE, location)) {
                allowed.add(location);
                xml.append("<Deleted>").append(element).append("</Deleted>");
            } else {
                xml.append("<Error>")
                        .append(element)
                        .append("<Code>AccessDenied</Code><Message>Access Denied</Message></Error>");
            }
        }
        try {
            new Parallel(Threads.VIRTUAL).forEach(allowed, deleteFile);
        } catch (RuntimeException e) {
            throw new UnavailableException("Storage failed to delete some of the files: " + e.getMessage());
        }
        return new Reply(
                200,
                Map.of("Content-Type", "application/xml"),
                xml.append("</DeleteResult>").toString().getBytes(UTF_8),
                false);
    }

    private static List<String> keysIn(byte[] body) {
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        List<String> keys = new ArrayList<>();
        try {
            XMLStreamReader in = factory.createXMLStreamReader(new ByteArrayInputStream(body));
            while (in.hasNext() && keys.size() <= MAX_KEYS) {
                if (in.next() == XMLStreamConstants.START_ELEMENT) {
                    // To ignore a version or a condition would delete what its sender meant to keep.
                    checkArgument(
                            in.getLocalName().matches("Delete|Object|Key|Quiet"),
                            "A batch of deletions cannot have a %s",
                            in.getLocalName());
                    if (in.getLocalName().equals("Key")) {
                        keys.add(in.getElementText());
                    }
                }
            }
        } catch (XMLStreamException e) {
            throw new IllegalArgumentException("The body is not valid XML: " + e.getMessage(), e);
        }
        checkArgument(!keys.isEmpty() && keys.size() <= MAX_KEYS, "A batch deletes 1 to %s keys", MAX_KEYS);
        return keys;
    }
}
