package io.fenceline.spring.programs;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/** One step of a generated program, written as {@code name argument [ steps ]}. */
public record Step(String name, String argument, List<Step> body) {
  public static Step of(String name, String argument, Step... body) {
    return new Step(name, argument, List.of(body));
  }

  public static List<Step> parse(String text) {
    return parse(Stream.of((text + " ]").strip().split(" +")).iterator());
  }

  private static List<Step> parse(Iterator<String> words) {
    List<Step> steps = new ArrayList<>();
    for (String name = words.next(); !name.equals("]"); name = words.next()) {
      String argument = words.next();
      words.next();
      steps.add(new Step(name, argument, parse(words)));
    }
    return steps;
  }

  public static String format(List<Step> steps) {
    return steps.stream()
        .map(step -> "%s %s [ %s ]".formatted(step.name, step.argument, format(step.body)))
        .collect(joining(" "));
  }

  /** These and all inside them. */
  public static Stream<Step> all(List<Step> steps) {
    return steps.stream().flatMap(step -> Stream.concat(Stream.of(step), all(step.body)));
  }
}
