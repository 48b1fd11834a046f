package io.fenceline.spring.it;

import static java.util.stream.Collectors.partitioningBy;

import io.fenceline.harness.Child;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** A version of Spring Boot, with the libraries that it manages and nothing of the tests'. */
enum Boot {
  BOOT3,
  BOOT4;

  static final Path HOME = Path.of(System.getProperty("fenceline.home"));

  String id() {
    return name().toLowerCase(Locale.ROOT);
  }

  String libraries() throws IOException {
    return Files.readString(HOME.resolve("integrations/spring/" + id() + "/target/classpath"));
  }

  Child start(Path log, Class<?> main, Object... arguments) throws IOException {
    Path classes = HOME.resolve("integrations/spring/tests/target/test-classes");
    Map<Boolean, List<String>> forJvm =
        Stream.of(arguments)
            .map(String::valueOf)
            .collect(partitioningBy(each -> each.startsWith("-XX:")));
    List<String> command =
        new ArrayList<>(Child.javaCommand(main.getName(), forJvm.get(false).toArray()));
    command.addAll(1, forJvm.get(true));
    command.set(command.indexOf("-cp") + 1, classes + ":" + libraries());
    command.add(1, "-XX:TieredStopAtLevel=1");
    return Child.start(log, command);
  }
}
