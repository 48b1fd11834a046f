package io.fenceline.spring.app;

import io.fenceline.data.Tickets;
import io.fenceline.spring.ReaderResolver;
import java.util.List;
import java.util.Optional;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;

@Configuration(proxyBeanMethods = false)
@ConditionalOnProperty("own-readers")
class Readers {
  /** A request without a ticket reads for the app that the data came from. */
  @Bean
  ReaderResolver ownReaders() {
    return request -> {
      String tickets = request.getHeader(Tickets.HEADER);
      return Optional.of(tickets == null ? List.of() : Tickets.parse(tickets));
    };
  }
}
