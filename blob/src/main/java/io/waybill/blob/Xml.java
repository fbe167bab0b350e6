package io.waybill.blob;

import com.google.common.xml.XmlEscapers;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** The little XML that S3 speaks: an element under construction, and the reading of flat lists. */
final class Xml {
    private final String name;
    private final StringBuilder content = new StringBuilder();

    Xml(String name) {
        this.name = name;
    }

    Xml add(String child, Object text) {
        content.append(element(child, XmlEscapers.xmlAttributeEscaper().escape(text.toString())));
        return this;
    }

    Xml add(Xml child) {
        content.append(element(child.name, child.content));
        return this;
    }

    Reply toReply(int status) {
        String document = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n" + element(name, content);
        return response -> response.setStatusCode(status)
                .putHeader("content-type", "application/xml")
                .end(document);
    }

    /** The text of every element with the given name. */
    static List<String> texts(byte[] document, String name) {
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        List<String> texts = new ArrayList<>();
        try {
            XMLStreamReader reader = factory.createXMLStreamReader(new ByteArrayInputStream(document));
            while (reader.hasNext()) {
                if (reader.next() == XMLStreamReader.START_ELEMENT
                        && reader.getLocalName().equals(name)) {
                    texts.add(reader.getElementText());
                }
            }
        } catch (XMLStreamException e) {
            throw new S3Error(400, "MalformedXML", String.valueOf(e.getMessage()));
        }
        return texts;
    }

    private static String element(String name, CharSequence content) {
        return "<" + name + ">" + content + "</" + name + ">";
    }
}
