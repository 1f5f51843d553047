package dev.gtflow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encodings;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.InvalidRecordException;
import dev.gtflow.api.format.RecordFormat;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueTypesTest {
  sealed interface Payment {}

  record Cash() implements Payment {}

  record Card(String number, @Nullable LocalDate expiry) implements Payment {}

  record Sale(
      UUID id,
      BigDecimal amount,
      Instant time,
      Duration length,
      float litres,
      Set<String> tags,
      Payment payment,
      @Nullable String note) {}

  private static final RecordFormat<Sale> FORMAT = RecordFormat.ofJson(Sale.class);
  private static final String LINE =
      ("{'id':'123e4567-e89b-12d3-a456-426614174000','amount':12345678901234567890.10,"
              + "'time':'2027-01-31T23:00:00.250Z','length':'PT1H30M','litres':0.1,'tags':['a','b'],"
              + "'payment':{'Card':{'number':'7','expiry':'2028-02-29'}},'note':null}")
          .replace('\'', '"');

  @Test
  void printsTheJsonThatWasParsed() throws IOException {
    for (String line :
        List.of(LINE, LINE.replaceAll("\"Card.*null", "\"Cash\":{}},\"note\":\"x\""))) {
      Sale sale = parseSale(line);
      byte[] bytes = FORMAT.getCodec().encode(sale);
      StringWriter json = new StringWriter();
      try (JsonGenerator generator = new JsonFactory().createGenerator(json)) {
        new RecordJsonWriter(FORMAT.getCodec().getSchema())
            .writeRecord(generator, bytes, 0, bytes.length);
      }

      Encodings.requireValidRecord(FORMAT.getCodec().getSchema(), bytes, 0, bytes.length);
      assertThat(json).hasToString(line);
      assertThat(FORMAT.getCodec().decode(bytes, 0, bytes.length)).isEqualTo(sale);
      assertThat(FORMAT.getCodec().copy(sale)).isEqualTo(sale);
    }
  }

  @Test
  void convertsOffsetsToUtc() {
    assertThat(parseSale(LINE.replace("01-31T23:00:00.250Z", "02-01 00:00:00.25+01:00")))
        .isEqualTo(parseSale(LINE));
  }

  @Test
  void encodesEqualSetsAlike() {
    Codec<Set<Long>> codec = Codecs.ofSet(Codecs.LONG);

    assertThat(codec.encode(new LinkedHashSet<>(List.of(1L, 2L))))
        .isEqualTo(codec.encode(new LinkedHashSet<>(List.of(2L, 1L))));
  }

  @ParameterizedTest
  @CsvSource({
    ".250Z,.250,with an offset",
    "01-31T,02-30T,with an offset",
    "2028-02,2027-02,not a date",
    "123e4567-,1-,not a UUID",
    "890.10,890e999,more than 200 digits",
    ":0.1,:1e60,range of float",
    "Card,Cheque,exactly one of the members"
  })
  void refusesInvalidValues(String valid, String invalid, String expectedMessage) {
    assertThatThrownBy(() -> parseSale(LINE.replace(valid, invalid)))
        .isInstanceOf(InvalidRecordException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static Sale parseSale(String line) {
    return FORMAT.createDecoder().decodeLine(Text.of(line));
  }
}
