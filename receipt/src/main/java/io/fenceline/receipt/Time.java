package io.fenceline.receipt;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import java.io.IOException;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** Marks an instant that JSON holds as RFC 3339 text, in UTC and with six decimals. */
@Retention(RetentionPolicy.RUNTIME)
@JacksonAnnotationsInside
@JsonSerialize(using = Time.Writer.class)
@JsonDeserialize(using = Time.Reader.class)
public @interface Time {
  final class Writer extends JsonSerializer<Instant> {
    private static final DateTimeFormatter FORMAT =
        new java.time.format.DateTimeFormatterBuilder().appendInstant(6).toFormatter(Locale.ROOT);

    static String text(Instant time) {
      return FORMAT.format(time);
    }

    @Override
    public void serialize(Instant time, JsonGenerator out, SerializerProvider unused)
        throws IOException {
      out.writeString(text(time));
    }
  }

  final class Reader extends JsonDeserializer<Instant> {
    @Override
    public Instant deserialize(JsonParser in, DeserializationContext context) throws IOException {
      try {
        return Moment.instant(Moment.micros(Instant.parse(in.getText())));
      } catch (DateTimeException | ArithmeticException e) {
        throw JsonMappingException.from(in, "not an RFC 3339 time", e);
      }
    }
  }
}
