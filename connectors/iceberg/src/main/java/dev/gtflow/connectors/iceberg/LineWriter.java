package dev.gtflow.connectors.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.FieldSpec;
import dev.gtflow.api.format.SourceFormat;
import dev.gtflow.client.RecordJsonWriter;
import dev.gtflow.connectors.common.ConnectorException;
import dev.gtflow.connectors.common.RecordJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Writes records as the lines of a JSON or CSV source. Not thread-safe. */
final class LineWriter implements UnaryOperator<Text> {
  private final SourceFormat format;
  private final RecordJsonWriter writer;
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final JsonGenerator generator;

  LineWriter(Schema schema, SourceFormat format) {
    this.format = format;
    writer = RecordJsonWriter.createExactWriter(renameFields(schema, format.fields()));
    try {
      JsonGenerator plain = new JsonFactory().setRootValueSeparator(null).createGenerator(output);
      generator = hasScale(format.fields()) ? new ScalingGenerator(plain) : plain;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Text apply(Text record) {
    try {
      output.reset();
      writer.writeRecord(generator, record.getArray(), record.getOffset(), record.getLength());
      generator.flush();
      return format.syntax() == SourceFormat.Syntax.JSON
          ? Text.wrap(output.toByteArray(), 0, output.size())
          : convertToCsv(output.toString(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Text convertToCsv(String json) throws IOException {
    Map<String, String> values = new HashMap<>();
    try (JsonParser parser = RecordJson.createParser(json)) {
      parser.nextToken();
      for (String name; (name = parser.nextFieldName()) != null; parser.skipChildren()) {
        if (parser.nextToken() != JsonToken.VALUE_NULL) {
          values.put(name, '"' + parser.getText().replace("\"", "\"\"") + '"');
        }
      }
    }
    return Text.of(
        format.fields().stream()
            .map(field -> values.getOrDefault(field.name(), ""))
            .collect(Collectors.joining(Character.toString(format.delimiter()))));
  }

  /**
   * Gives the fields the names that the source reads, which {@code @FieldName} may have changed.
   */
  private static Schema renameFields(Schema record, List<FieldSpec> specs) {
    List<String> names =
        record.fields().stream().map(field -> normalizeName(field.name())).toList();
    List<String> specNames = specs.stream().map(spec -> normalizeName(spec.name())).toList();
    List<Schema.Field> fields = new ArrayList<>(record.fields());
    for (int specIndex = 0; specIndex < specs.size(); specIndex++) {
      FieldSpec spec = specs.get(specIndex);
      int index = record.fields().stream().map(Schema.Field::name).toList().indexOf(spec.name());
      if (index < 0) {
        index = names.indexOf(specNames.get(specIndex));
      }
      if (index < 0
          && names.size() == specs.size()
          && !specNames.contains(names.get(specIndex))
          && fields.get(specIndex).schema().kind() == spec.kind()) {
        index = specIndex;
      }
      if (index >= 0) {
        fields.set(
            index, new Schema.Field(spec.name(), renameValue(fields.get(index).schema(), spec)));
      } else if (spec.kind() != Schema.Kind.OPTIONAL) {
        throw new ConnectorException(
            "the source needs the field \"%s\", but the table has %s"
                .formatted(spec.name(), record.describeStructure()));
      }
    }
    return new Schema(record.kind(), record.name(), fields, record.constants());
  }

  private static Schema renameValue(Schema schema, FieldSpec nullableSpec) {
    FieldSpec spec = unwrapOptional(nullableSpec);
    if (schema.kind() == Schema.Kind.RECORD || schema.kind() == Schema.Kind.UNION) {
      return renameFields(schema, spec.children());
    }
    boolean isOptional = schema.kind() == Schema.Kind.OPTIONAL;
    if (schema.fields().isEmpty() || (!isOptional && spec.kind() != schema.kind())) {
      return schema;
    }
    List<Schema.Field> fields = new ArrayList<>(schema.fields());
    Schema.Field element = fields.remove(fields.size() - 1);
    fields.add(
        new Schema.Field(
            element.name(),
            renameValue(element.schema(), isOptional ? spec : spec.children().get(0))));
    return new Schema(schema.kind(), schema.name(), fields, schema.constants());
  }

  private static String normalizeName(String name) {
    return name.replaceAll("[-_ ]", "").toLowerCase(Locale.ROOT);
  }

  private static FieldSpec unwrapOptional(FieldSpec spec) {
    return spec.kind() == Schema.Kind.OPTIONAL ? unwrapOptional(spec.children().get(0)) : spec;
  }

  private static boolean hasScale(List<FieldSpec> specs) {
    return specs.stream().anyMatch(spec -> spec.scale() != 0 || hasScale(spec.children()));
  }

  /**
   * Writes an integer that the source reads with {@code @Decimal} as the number that it stands for.
   */
  private final class ScalingGenerator extends JsonGeneratorDelegate {
    ScalingGenerator(JsonGenerator delegate) {
      super(delegate);
    }

    @Override
    public void writeNumber(int value) throws IOException {
      writeNumber((long) value);
    }

    @Override
    public void writeNumber(long value) throws IOException {
      int scale = findSpec(getOutputContext()).map(FieldSpec::scale).orElse(0);
      delegate.writeNumber(BigDecimal.valueOf(value, scale).toPlainString());
    }

    /** Returns the description of the current value of an object or array. */
    private Optional<FieldSpec> findSpec(JsonStreamContext context) {
      boolean isTopLevel = context.getParent().inRoot();
      Optional<FieldSpec> parent = isTopLevel ? Optional.empty() : findSpec(context.getParent());
      boolean isRecord =
          isTopLevel || parent.filter(spec -> spec.kind() == Schema.Kind.RECORD).isPresent();
      return (isTopLevel ? format.fields() : parent.map(FieldSpec::children).orElse(List.of()))
          .stream()
              .filter(spec -> !isRecord || spec.name().equals(context.getCurrentName()))
              .findFirst()
              .map(LineWriter::unwrapOptional);
    }
  }
}
