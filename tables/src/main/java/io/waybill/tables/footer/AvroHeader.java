package io.waybill.tables.footer;

import io.waybill.protocol.Promotions;
import io.waybill.tables.manifest.AvroFile;
import java.util.List;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileConstants;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;

/** Avro counts no nulls, so any optional column may hold some. */
final class AvroHeader {
    private AvroHeader() {}

    static Footer read(AvroFile file) {
        Schema schema = new Schema.Parser(NameValidator.NO_VALIDATION)
                .setValidateDefaults(false)
                .parse(file.metadata().get(DataFileConstants.SCHEMA));
        // Iceberg numbers the columns itself if they have no ids.
        boolean hasIds = schema.getFields().stream().allMatch(AvroSchemaUtil::hasFieldId);
        Footer.Builder columns = new Footer.Builder();
        add(AvroSchemaUtil.toIceberg(schema).columns(), Footer.ROOT, hasIds, columns);
        file.metadata().keySet().forEach(columns::noteKey);
        return columns.build();
    }

    private static void add(List<NestedField> members, int parent, boolean hasIds, Footer.Builder columns) {
        for (NestedField member : members) {
            Type type = Footers.typeNamed(Promotions.nameOf(member.type()));
            int index = columns.add(parent, member.name(), hasIds ? member.fieldId() : null, type);
            columns.setNullable(index, member.isOptional());
            if (type.isNestedType()) {
                add(member.type().asNestedType().fields(), index, hasIds, columns);
            }
        }
    }
}
